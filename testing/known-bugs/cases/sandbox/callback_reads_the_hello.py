"""A harmless request is signed if the server's callback reads the client's hello, which a replay lacks.

Trigger: the callback reads the client's random bytes, which every real hello has.
Control: the real server serves the request, and it is not blocked if the callback reads nothing.
Without the fix: the fleet signs the harmless request, and the guard blocks every other.
"""

import os

from rig.fleet import LabFleet
from rig.servers import Server
from rig.tls import ATTACK, serves, tls_server
from rig.verdict import expect, never, fixed_bug, say

READS = "const unsigned char *random = 0; SSL_client_hello_get0_random(tls, &random); sink = *random; return 1;"


@fixed_bug("verdict-130", needs=["libssl-dev", "openssl"])
def case():
    folder = tls_server("app", READS)
    fleet = LabFleet(services=[folder, tls_server("plain", "return 1;")])
    host = fleet.split()[1][0]
    fleet.confirm(ATTACK, "plain")
    assert host.verdict(b"hello", "plain", report=True)["verdict"] == "allow"
    os.chdir(folder)
    assert serves(Server(host, folder, "always"), b"hello")
    say(host.detect(b"hello", "app"))
    expect(never(lambda: sum(it["kind"] == "signature" for it in host.log()) > 1), "a harmless request is not signed")
    expect(never(lambda: host.blocks(b"another", "app")), "other harmless requests are not blocked")
