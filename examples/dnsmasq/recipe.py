"""dnsmasq, which answers DNS queries over UDP from its own records, and forwards none."""
from pathlib import Path

import dns_queries as wire
import prepare

PACKAGES = ["dnsmasq"]
PROTECTED_TOOLS: list[str] = []
PROTECTED_BUILD = 'make -j$JOBS CC="$CC" CFLAGS="-O2 -w"'
PROGRAM = "src/dnsmasq"
ARGUMENTS = ["--keep-in-foreground", "--conf-file=dnsmasq.conf"]
SETTINGS = {"max_request_bytes": 1232}
TRANSPORT = "udp"
PORT = 5353
PROBE = wire.query(0, b"host0.example", wire.A)
EVASIONS: list[bytes] = []
bystander = wire.bystander


def configure(example: prepare.Example, root: Path, port: int) -> None:
    lines = [f"port={port}", "listen-address=127.0.0.1", "bind-interfaces", "no-resolv", "no-hosts", "pid-file=",
             "log-facility=-", "local=/example/", "txt-record=host0.example,hello", "mx-host=example,host1.example"]
    lines += [f"host-record=host{number}.example,192.0.2.{number}" for number in range(wire.HOSTS)]
    (root / "dnsmasq.conf").write_text("\n".join(lines) + "\n")
