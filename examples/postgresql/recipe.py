"""PostgreSQL with TLS and passwords. The sandbox has an empty database, with one account that no live server has."""
import asyncio
import itertools
import shutil
import subprocess
from pathlib import Path
from typing import Any

import clients
import identity
import prepare
import servers
from protected import Protected

wire = prepare.load(Path(__file__).with_name("inputs.py"))

PACKAGES = ["postgresql-15"]
PROTECTED_TOOLS = ["bison", "flex", "libssl-dev"]
PROTECTED_BUILD = """
# A backend that gets SIGTERM aborts its transaction, so an attack that cannot be undone commits nothing.
case $CC in clang*) ;; *) CC="$CC -fcordon-end-workers" ;; esac
./configure --prefix=/usr/local/pgsql --with-openssl --without-readline --without-zlib CFLAGS=-O2
make -j$JOBS -C src/backend generated-headers
for part in port common backend; do make -j$JOBS -C src/$part; done
for part in backend backend/snowball pl/plpgsql timezone bin/initdb; do
    make -C src/$part install DESTDIR=$PWD/root
done
mv root/usr/local/pgsql installed
rm -r installed/include installed/bin/postmaster
"""
INSTALLED = "bin/postgres"
ARGUMENTS = ["-D", "data", "-p", "PORT"]
SETTINGS = {"max_request_bytes": 65536}
# It refuses to run as root.
USER_ID = 1000
PORT = 5433
PROBE = wire.login(wire.USER, b"", b"probe")[0]
EVASIONS: list[bytes] = []
LINGER_S, BYSTANDERS_GAP_S, BENIGN_REQUESTS = 5, 0.05, 10
SECRETS = [wire.USER, wire.PASSWORD]
THROWAWAY = wire.login(b"throwaway", b"", b"")[0]
READY = b"Z\0\0\0\5I"
CONFIGURATION = f"""\
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
dynamic_shared_memory_type = mmap
fsync = off
ssl = on
ssl_cert_file = '../{identity.FILE}'
ssl_key_file = '../{identity.FILE}'
"""
# Each replay copies the shared memory, and starts the helpers again.
SMALL = """\
shared_buffers = 1MB
max_connections = 5
max_worker_processes = 0
max_wal_senders = 0
autovacuum = off
autovacuum_max_workers = 1
"""


async def connect(port: int) -> clients.Link:
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    writer.write(wire.message(b"", bytes.fromhex("04d2162f")))
    if await reader.read(1) != b"S":
        raise ConnectionResetError
    await writer.start_tls(clients.TLS)
    return clients.Link(reader, writer.write, writer.transport)


TRANSPORT = connect


def configure(example: Protected, root: Path, port: int) -> None:
    """Every server begins as a copy of one empty database. Only the sandbox's account needs no password."""
    def run(program: str, *words: str | Path, text: str = "") -> None:
        command = [*servers.surroundings(example.recipe), example.service / "bin" / program, *words]
        subprocess.run(command, input=text.encode(), check=True, capture_output=True)

    if not (empty := example.work / "empty-database").exists():
        run("initdb", "--username=owner", "--auth=reject", "--no-locale", "--no-sync", "--wal-segsize=1", empty)
        (empty / "postgresql.conf").write_text("")
        shutil.rmtree(empty / "base/4")
    shutil.copytree(empty, root / "data")
    is_live = root != example.service
    account = f"{wire.USER.decode()} password '{wire.PASSWORD.decode()}'" if is_live else "throwaway"
    run("postgres", "--single", "-F", "-D", root / "data", "postgres", text=f"create user {account}")
    (root / "data/pg_hba.conf").write_text(f"host all {'all all password' if is_live else 'throwaway all trust'}\n")
    (root / "data/postgresql.conf").write_text(CONFIGURATION + ("" if is_live else SMALL))
    identity.make(root)


def rehearse(example: Protected) -> dict[str, Any]:
    (example.service / "login").write_bytes(THROWAWAY)
    return {"logins": ["login"]}


def benign_sample(messages: list[bytes]) -> bytes:
    return b"".join([THROWAWAY, *messages[2:]])


def bystander(example: prepare.Example, name: str) -> clients.Exchanges:
    """Its table lasts as long as its session, and the count shows that no row was lost."""
    yield b"".join(wire.login(wire.USER, wire.PASSWORD, b"bystander")), READY, b"R.*"
    yield wire.query(b"create temporary table orders (number int)"), READY, b"C.*"
    for count in itertools.count(1):
        asked = wire.query(b"insert into orders values (%d); select '<' || count(*) || '>' from orders" % count)
        yield asked, READY, b"C.*<%d>.*" % count
