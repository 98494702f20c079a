"""dnsmasq, which answers DNS queries over UDP from its own records, and forwards none."""
import itertools
import re
from pathlib import Path

import prepare
from clients import Exchanges

wire = prepare.load(Path(__file__).with_name("inputs.py"))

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


def configure(example: prepare.Example, root: Path, port: int) -> None:
    lines = [f"port={port}", "listen-address=127.0.0.1", "bind-interfaces", "no-resolv", "no-hosts", "pid-file=",
             "log-facility=-", "local=/example/", "txt-record=host0.example,hello", "mx-host=example,host1.example"]
    lines += [f"host-record=host{number}.example,192.0.2.{number}" for number in range(wire.HOSTS)]
    (root / "dnsmasq.conf").write_text("\n".join(lines) + "\n")


def bystander(example: prepare.Example, name: str) -> Exchanges:
    for count in itertools.count():
        host, number = count % wire.HOSTS, count % 65536
        answered = re.escape(number.to_bytes(2)) + rb"\x85\x80\0\x01\0\x01.*"
        yield wire.query(number, b"host%d.example" % host, wire.A), bytes([0, 4, 192, 0, 2, host]), answered
