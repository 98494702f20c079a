"""An attack gets no signature if the server's callback refuses old clients, since a replay shows it no hello.

Trigger: the callback demands the extension `supported_versions`, and the attacker names no server.
Control: the real server serves such a client, and the attack is signed if the callback demands nothing.
Without the fix: the attack is not signed.
"""

import os

from rig.fleet import LabFleet
from rig.servers import Server
from rig.tls import ATTACK, serves, tls_server
from rig.verdict import eventually, expect, fixed_bug, say

DEMANDS = "return SSL_client_hello_get0_ext(tls, TLSEXT_TYPE_supported_versions, 0, 0);"


@fixed_bug("verdict-131", needs=["libssl-dev", "openssl"])
def case():
    folder = tls_server("app", DEMANDS)
    fleet = LabFleet(services=[folder, tls_server("plain", "return 1;")])
    host = fleet.split()[1][0]
    fleet.confirm(ATTACK, "plain")
    os.chdir(folder)
    assert serves(Server(host, folder, "always"), b"hello")
    say(host.detect(ATTACK, "app"))
    expect(eventually(lambda: host.blocks(ATTACK, "app")), "the attack is signed")
