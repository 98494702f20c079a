"""A detector whose server has a plain bug, and a second behind whatever a case puts before it."""

import shutil
import socket
import ssl
import subprocess
from contextlib import suppress
from pathlib import Path

from rig.fleet import LabFleet
from rig.program import PATIENCE, WORK, cordon, wait_for
from rig.servers import Server, command_server

BUGS = r"""
#include <arpa/inet.h>
#include <sys/wait.h>
#include <unistd.h>
/* The planted bugs. */
__attribute__((noinline)) void plain_bug(char *s) { char name[8]; sink = *strcpy(name, s); }
__attribute__((noinline)) void second_bug(char *s) { char word[9]; sink = *strcpy(word, s); }
"""
FIRST_READ = r"""
static void serve(int client) {
    char line[128] = "";
    if (read(client, line, 100) <= 0) return;
    if (*line == '!') return plain_bug(line);
    SERVE
}
"""
LOOP = r"""
int main(int count, char **words) {
    struct sockaddr_in address = {AF_INET, htons(atoi(words[1])), {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (void *)&address, size) || listen(listener, 16)) return 1;
    getsockname(listener, (void *)&address, &size);
    dprintf(1, "listening on %d\n", ntohs(address.sin_port));
    for (int client; (client = accept(listener, 0, 0)) >= 0; close(client)) serve(client);
}
"""
PRELUDE = r"""
#include <openssl/ssl.h>
#include <signal.h>
#include <string.h>
static volatile char sink;
static SSL_CTX *new_context(void) {
    signal(SIGPIPE, SIG_IGN);
    SSL_CTX *context = SSL_CTX_new(TLS_server_method());
    SSL_CTX_use_certificate_chain_file(context, "identity.pem");
    SSL_CTX_use_PrivateKey_file(context, "identity.pem", SSL_FILETYPE_PEM);
    return context;
}
"""
SETTINGS = 'command = ["./server", "7000"]\nthrowaway_keys = ["identity.pem"]\n'


class Detector:
    """`serve` is the C that follows a client's first read. As a control, the plain bug is attacked and signed."""

    def __init__(self, serve: str) -> None:
        folder = command_server("recorded", "", BUGS + FIRST_READ.replace("SERVE", serve) + LOOP)
        self.start(folder)
        assert not self.server.serves(b"!" * 40)
        wait_for(lambda: self.signatures() == 1)

    def start(self, folder: Path) -> None:
        self.fleet = LabFleet(services=[folder])
        self.host = self.fleet.hosts[0]
        self.server = Server(self.host, folder, detect="always")
        wait_for(lambda: any(it["detector"] for it in self.host.status().get("servers", [])))

    def connect(self) -> socket.socket:
        return socket.create_connection(("127.0.0.1", self.server.port), PATIENCE)

    def signatures(self) -> int:
        """How many the server enforces. One that an attack has ended enforces none."""
        return sum(int(server["signatures"]) for server in self.host.status()["servers"][:1])

    def signs(self, count: int) -> bool:
        """Waits until the host has signed so many faults, or has given up on one."""
        wait_for(lambda: self.signatures() == count or '"event":"unreproduced"' in self.host.said())
        return self.signatures() == count

    def signs_second_bug(self) -> bool:
        return self.signs(2)


def make_identity(file: str, *options: str) -> None:
    """Writes a new key and its certificate to one file."""
    words = ["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", f"/CN={file}"]
    subprocess.run([*words, "-keyout", file, "-out", file, *options], capture_output=True, check=True)


class FreshDetector(Detector):
    """A detector that has met no attack. `source` defines `serve(client)` whole, and may use OpenSSL."""

    def __init__(self, name: str, source: str) -> None:
        (folder := WORK / "services" / name).mkdir(parents=True)
        (folder / "server.c").write_text(PRELUDE + BUGS + source + LOOP)
        (folder / "service.toml").write_text(f'name = "{name}"\n{SETTINGS}')
        make_identity("identity.pem")
        shutil.copy("identity.pem", folder)
        cordon("cc", "-O1", "-w", "-o", "server", "server.c", "-lssl", "-lcrypto", cwd=folder)
        self.start(folder)

    def serves_tls(self, request: bytes, identity: str | None = None) -> bool:
        """Sends the request with no SNI, and returns whether it was answered."""
        context = ssl.create_default_context(cafile="identity.pem")
        context.check_hostname = False
        if identity:
            context.load_cert_chain(identity)
        with context.wrap_socket(self.connect()) as client, suppress(OSError):
            client.sendall(request)
            return client.recv(2) == b"ok"
        return False

    def evidence(self) -> bytes:
        """All that an auditor gets, once every host has logged the detector's signatures."""
        # A server that has crashed is no longer listed.
        signed = max([1, *(it["signatures"] for it in self.host.status()["servers"])])
        wait_for(lambda: sum(it["kind"] == "signature" for it in self.host.log()) >= signed)
        height = self.host.height()
        wait_for(lambda: all(host.height() >= height for host in self.fleet.hosts))
        cordon("audit", "--export", "export", "--config", self.host.home.parents[1] / "operator.toml")
        exported = (WORK / "export").read_bytes()
        (WORK / "export").unlink()
        return exported
