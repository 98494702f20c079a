"""An authoritative BIND with two worker threads, which read their datagrams through the system's libuv."""
from pathlib import Path

import dns_queries
import prepare

PACKAGES = ["bind9"]
PROTECTED_TOOLS = ["automake", "libcap-dev", "libssl-dev", "libtool", "libuv1-dev", "patchelf", "pkg-config"]
PROTECTED_BUILD = """
autoreconf -fi
./configure --prefix=/usr/local --disable-doh --disable-geoip \\
    --without-{cmocka,gssapi,jemalloc,json-c,libxml2,lmdb,zlib} CFLAGS=-O2
make bind.keys.h
make -j$JOBS -C lib install DESTDIR=$PWD/root
make -j$JOBS -C bin/named install DESTDIR=$PWD/root
mkdir installed
cp root/usr/local/sbin/named root/usr/local/lib/*-9.*.so installed
patchelf --set-rpath '$ORIGIN' installed/*
"""
INSTALLED = "named"
ARGUMENTS = ["-f", "-n", "2", "-c", "named.conf"]
SETTINGS = {"max_request_bytes": 1232}
TRANSPORT = "udp"
PORT = 5353
PROBE = dns_queries.query(0, b"host0.example", dns_queries.A)
EVASIONS: list[bytes] = []
CONFIGURATION = """\
options {
    bindkeys-file "/dev/null";
    pid-file none; session-keyfile none; listen-on port PORT { 127.0.0.1; }; listen-on-v6 { none; };
    recursion no; dnssec-validation no; notify no; minimal-responses yes;
};
controls { };
logging { channel errors { stderr; severity warning; }; category default { errors; }; };
zone "example" { type primary; file "example.zone"; };
"""
bystander = dns_queries.bystander


def configure(example: prepare.Example, root: Path, port: int) -> None:
    records = ["$TTL 60", "@ SOA host0 root 1 60 60 60 60", "@ NS host0", "@ MX 1 host1", "host0 TXT hello"]
    records += [f"host{number} A 192.0.2.{number}" for number in range(dns_queries.HOSTS)]
    (root / "example.zone").write_text("\n".join(records) + "\n")
    (root / "named.conf").write_text(CONFIGURATION.replace("PORT", str(port)))
