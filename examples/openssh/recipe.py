"""OpenSSH's server, with the hook for its own cipher. Its clients are the real `ssh`, and log in with a password."""
import asyncio
import itertools
import os
import socket
import subprocess
from pathlib import Path
from typing import Any

import clients
import prepare
from protected import Protected

PACKAGES = ["openssh"]
PROTECTED_TOOLS = ["autoconf", "libcrypt-dev", "libssl-dev", "openssh-client", "openssl"]
PROTECTED_BUILD = """
autoreconf
# AddressSanitizer must reach its folder of reports.
case $CC in *-fsanitize=*) open="--with-sandbox=no CPPFLAGS=-Dchroot=chdir" ;; esac
./configure --without-zlib --with-privsep-user=nobody --with-privsep-path=/mnt CFLAGS=-O2 $open
make -j$JOBS sshd
mkdir installed
cp sshd installed
"""
INSTALLED = "sshd"
# Without `-r` it would execute itself for each client, which a replay cannot.
ARGUMENTS = ["-D", "-e", "-r", "-f", "sshd_config", "-p", "PORT"]
SETTINGS = {"max_request_bytes": 65536}
MOUNTS = {"/etc/passwd": "passwd", "/mnt": "empty"}
PORT = 2222
PROBE = b"Compression no"
EVASIONS: list[bytes] = []
LINGER_S, BYSTANDERS_GAP_S, BENIGN_REQUESTS = 0.5, 0.05, 1
USER, PASSWORD = "shopkeeper", "a-real-password-7f3k"
SECRETS = [USER.encode(), PASSWORD.encode()]
CONFIGURATION = """\
HostKey ROOT/host_key
ListenAddress 127.0.0.1
PidFile none
MaxStartups 500
AuthorizedKeysFile none
AcceptEnv LANG LC_*
"""
CLIENT_OPTIONS = [f"User {USER}", "KexAlgorithms curve25519-sha256", "LogLevel QUIET", "NumberOfPasswordPrompts 1",
                  "PreferredAuthentications password", "StrictHostKeyChecking no", "UserKnownHostsFile /dev/null"]


class Session(asyncio.BaseTransport):
    """The first message is an option for `ssh`. The session answers with a line, and then echoes later messages."""

    def __init__(self, port: int) -> None:
        super().__init__()
        self.port, self.reader = port, asyncio.StreamReader()
        self.process: subprocess.Popen[bytes] | None = None
        self.socket, self.far = socket.socketpair()

    def write(self, message: bytes) -> None:
        if self.process:
            self.socket.sendall(message)
            return
        options = [f"-o{option}" for option in [message.decode(), *CLIENT_OPTIONS]]
        asking = {"SSH_ASKPASS": str(Path(__file__).with_name("password")), "SSH_ASKPASS_REQUIRE": "force"}
        self.process = subprocess.Popen(["ssh", "-Fnone", f"-p{self.port}", *options, "127.0.0.1", "echo in; cat"],
                                        stdin=self.far.fileno(), stdout=self.far.fileno(), stderr=subprocess.DEVNULL,
                                        env=os.environ | asking | {"PASSWORD": PASSWORD})
        self.far.close()
        asyncio.get_running_loop().add_reader(self.socket, self.hear)

    def hear(self) -> None:
        if said := self.socket.recv(1 << 16):
            self.reader.feed_data(said)
        else:
            asyncio.get_running_loop().remove_reader(self.socket)
            self.reader.feed_eof()

    def close(self) -> None:
        if self.process and self.process.returncode is None:
            asyncio.get_running_loop().remove_reader(self.socket)
            self.socket.shutdown(socket.SHUT_WR)
            self.process.wait(clients.REPLY_TIMEOUT_S)
        self.socket.close()


async def connect(port: int) -> clients.Link:
    session = Session(port)
    return clients.Link(session.reader, session.write, session)


TRANSPORT = connect


def write_account(root: Path, user: str, hashed_password: str) -> None:
    users = ["root:x:0:0::/:/bin/false", "nobody:x:65534:65534::/:/bin/false"]
    (root / "passwd").write_text("\n".join([*users, f"{user}:{hashed_password}:1000:1000::/:/bin/sh", ""]))


def configure(example: prepare.Example, root: Path, port: int) -> None:
    (root / "empty").mkdir()
    subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", root / "host_key"], check=True)
    (root / "sshd_config").write_text(CONFIGURATION.replace("ROOT", str(root)))
    write_account(root, USER, subprocess.check_output(["openssl", "passwd", "-1", PASSWORD], text=True).strip())


def packet(kind: int, *fields: bytes, raw: tuple[bytes, bytes] = (b"", b""), is_sealed: bool = False) -> bytes:
    """`raw` goes around the fields. With the hook, a replay takes a sealed packet as plain text, with any tag."""
    body = bytes([kind]) + raw[0] + b"".join(len(field).to_bytes(4) + field for field in fields) + raw[1]
    padding = 4 + -(len(body) + (5 if is_sealed else 9)) % 8
    return (1 + len(body) + padding).to_bytes(4) + bytes([padding]) + body + bytes(padding + 16 * is_sealed)


def exchange() -> bytes:
    """All that a client sends before it names a user."""
    both_ways = [b"chacha20-poly1305@openssh.com", b"hmac-sha2-256", b"none", b""]
    offers = [b"curve25519-sha256", b"ssh-ed25519", *(it for it in both_ways for _ in range(2))]
    keys = packet(20, *offers, raw=(bytes(16), bytes(5))) + packet(30, b"\x09" + bytes(31)) + packet(21)
    return b"SSH-2.0-throwaway\r\n" + keys + packet(5, b"ssh-userauth", is_sealed=True)


def login() -> bytes:
    return exchange() + packet(50, b"throwaway", b"ssh-connection", b"none", is_sealed=True)


def rehearse(example: Protected) -> dict[str, Any]:
    """The first login stops short of a user, so that a search need not work through the client's own exchange."""
    service = example.service
    write_account(service, "throwaway", "")
    with open(service / "sshd_config", "a") as settings:
        settings.write("PermitEmptyPasswords yes\n")
    (service / "exchange").write_bytes(exchange())
    (service / "login").write_bytes(login())
    (service / "shell").write_text("A session needs its shell to exist, but a replay runs no other program.\n")
    (service / "shell").chmod(0o755)
    return {"logins": ["exchange", "login"], "throwaway_keys": ["host_key"], "files": MOUNTS | {"/bin/sh": "shell"}}


def benign_sample(messages: list[bytes]) -> bytes:
    return login()


def bystander(example: prepare.Example, name: str) -> clients.Exchanges:
    yield PROBE, b"\n", b"in\n"
    for count in itertools.count():
        line = f"{name}-{count}\n".encode()
        yield line, b"\n", line
