"""A harmless request is signed if the server takes for granted a field that all its clients' certificates have.

Trigger: the server trusts one client's certificate, and uses its unit. The replay's stand-in has none.
Control: the real server serves that client, and the planted bug is signed.
Before the fix: the guard blocks the harmless request, and the fleet signs it.
"""

import os
import subprocess

from rig.fleet import LabFleet
from rig.program import WORK
from rig.servers import Server
from rig.tls import ATTACK, IDENTITY, serves, tls_server
from rig.verdict import expect, fixed_bug, never

DEMANDS = f"""
SSL_CTX_load_verify_file(SSL_get_SSL_CTX(tls), "{WORK}/id.pem");
return SSL_set_verify(tls, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, 0), 1;
"""
USES_UNIT = """
greet(line);
char subject[256] = "";
X509 *peer = SSL_get0_peer_certificate(tls);
if (peer) X509_NAME_oneline(X509_get_subject_name(peer), subject, sizeof subject);
sink = strstr(subject, "/OU=")[4];
"""


@fixed_bug("verdict-133", needs=["libssl-dev", "openssl"])
def case():
    subprocess.run(IDENTITY.replace("/CN=app", "/OU=sales/CN=ada").split(), cwd=WORK, check=True, capture_output=True)
    folder = tls_server("app", DEMANDS, USES_UNIT)
    fleet = LabFleet(services=[folder])
    host = fleet.split()[1][0]
    fleet.confirm(ATTACK)
    os.chdir(folder)
    assert serves(Server(host, folder, "always"), b"hello", WORK / "id.pem")
    expect(host.verdict(b"hello", report=True)["verdict"] != "block", "the harmless request is not blocked")
    expect(never(lambda: host.check(b"hello").get("entry")), "it gets no signature")
