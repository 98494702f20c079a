"""memcached with four worker threads, and its usual threads for maintenance."""
import itertools
from pathlib import Path

from clients import Exchanges
from prepare import Example

PACKAGES = ["memcached"]
PROTECTED_TOOLS = ["autoconf", "automake", "libevent-dev", "pkg-config"]
PROTECTED_BUILD = """
autoreconf -fi
./configure --disable-docs --disable-coverage CFLAGS="-O2 -w"
make -j$JOBS memcached
"""
PROGRAM = "memcached"
ARGUMENTS = ["--listen=127.0.0.1", "--port=PORT", "--threads=4", "--conn-limit=1000", "--user=nobody"]
SETTINGS = {"max_request_bytes": 262144}
PORT = 11211
PROBE = b"version\r\n"
# A store that other threads can see, in the same packet as the exploit.
EVASIONS = [b"set shared 0 0 1\r\nx\r\n"]


def configure(example: Example, root: Path, port: int) -> None:
    """memcached reads no file."""


def bystander(example: Example, name: str) -> Exchanges:
    """A counter shows any write that is undone."""
    yield f"set count:{name} 0 0 1\r\n0\r\n".encode(), b"\r\n", b"STORED\r\n"
    for count in itertools.count(1):
        value = f"{count:-<{count % 90 + 9}}"
        yield f"incr count:{name} 1\r\n".encode(), b"\r\n", b"%d\r\n" % count
        yield f"set value:{name} 0 0 {len(value)}\r\n{value}\r\n".encode(), b"\r\n", b"STORED\r\n"
        yield f"get value:{name}\r\n".encode(), b"END\r\n", rb"VALUE \S+ 0 \d+\r\n%d-+\r\nEND\r\n" % count
