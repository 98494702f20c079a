"""The Gearman job server, in C++. Four threads read requests, and hand them to one that runs every command."""
import itertools
import re
from pathlib import Path

import prepare
from clients import Exchanges

wire = prepare.load(Path(__file__).with_name("inputs.py"))

PACKAGES = ["gearmand"]
PROTECTED_TOOLS = ["autoconf", "automake", "gperf", "libboost-program-options-dev", "libevent-dev", "libtool",
                   "pkg-config", "uuid-dev"]
PROTECTED_BUILD = """
autoreconf -fi
./configure --disable-shared --enable-jobserver=no --without-mysql --without-sqlite3 --without-postgresql \
    --disable-{libmemcached,hiredis,libpq,libdrizzle,libtokyocabinet} CFLAGS="-O2 -w" CXXFLAGS="-O2 -w"
make -f Makefile configmake.h libgearman/command.hpp libgearman/error_code.hpp
make -f Makefile -j$JOBS gearmand/gearmand
"""
PROGRAM = "gearmand/gearmand"
ARGUMENTS = ["--listen=127.0.0.1", "--port=PORT", "--threads=4", "--backlog=512", "--log-file=stderr"]
SETTINGS = {"max_request_bytes": 262144}
PORT = 4730
PROBE = b"version\n"
# A reply that another thread sends, in the same packet as the exploit.
EVASIONS = [b"version\n"]


def configure(example: prepare.Example, root: Path, port: int) -> None:
    """gearmand needs no file."""


def bystander(example: prepare.Example, name: str) -> Exchanges:
    """Submits jobs, and takes each as its own worker. A job that was undone would not come back."""
    function = name.encode()
    offer = wire.packet(wire.CAN_DO, function)
    for count in itertools.count():
        work = b"job %d." % count
        echo = wire.packet(wire.ECHO, work)
        submit = wire.packet(wire.SUBMIT_IN_BACKGROUND, function, b"", work)
        yield offer + submit + echo, work, rb"\0RES\0\0\0\x08.*"
        yield wire.packet(wire.GRAB), work, rb"\0RES\0\0\0\x0b.*\0" + re.escape(work)
        yield echo, work, rb"\0RES\0\0\0\x11.{4}" + re.escape(work)
        offer = b""
