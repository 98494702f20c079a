"""HAProxy with two threads. It ends TLS, through a BIO of its own, and passes each request to a back end."""
import itertools
import sys
from pathlib import Path

import identity
import prepare
from clients import Exchanges

PACKAGES = ["haproxy"]
PROTECTED_TOOLS = ["libssl-dev"]
PROTECTED_BUILD = 'make -j$JOBS TARGET=linux-glibc USE_OPENSSL=1 CC="$CC" DEBUG_CFLAGS=-w haproxy'
PROGRAM = "haproxy"
ARGUMENTS = ["-db", "-f", "haproxy.cfg"]
SETTINGS = {"max_request_bytes": 65536}
TRANSPORT = "tls"
PORT = 8443
PROBE = b"HEAD /health HTTP/1.0\r\n\r\n"
BACK_END = [sys.executable, prepare.HERE / "nginx-tls/back_end.py"]
BACK_END_ADDRESS = "127.0.0.2"
# After a pipelined request, the fault comes with no read of its own.
EVASIONS = [b"GET /health HTTP/1.1\r\nHost: site.example\r\n\r\n"]
CONFIGURATION = f"""\
global
    maxconn 400
    nbthread 2
defaults
    mode http
    timeout connect 5s
    timeout client 50s
    timeout server 50s
frontend web
    bind 127.0.0.1:PORT ssl crt {identity.FILE}
    monitor-uri /health
    option forwardfor
    default_backend application
backend application
    retries 0
    server first {BACK_END_ADDRESS}:PORT
"""


def configure(example: prepare.Example, root: Path, port: int) -> None:
    identity.make(root)
    (root / "haproxy.cfg").write_text(CONFIGURATION.replace("PORT", str(port)))


def bystander(example: prepare.Example, name: str) -> Exchanges:
    """The back end answers with the target, so a reply shows whose it is."""
    for count in itertools.count():
        target = f"/{name}-{count}."
        yield f"GET {target} HTTP/1.1\r\nHost: site.example\r\n\r\n".encode(), target.encode(), rb"HTTP/1.[01] 200 .*"
