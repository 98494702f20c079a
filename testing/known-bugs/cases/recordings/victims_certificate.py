"""A server demands certificates and has a callback for verifying them, but never looks at one.

Trigger: an attacker stores a null pointer, and another customer's request trips over it.
Control: the crash is signed, and its evidence has the attacker's request.
Before the fix: the evidence also has the victim's certificate. Evidence without certificates, which is what
0.2.0 stored, no longer shows the crash, so an upgrade would stop.
"""

import json
import ssl
import struct
from pathlib import Path

from rig.program import WORK, cordon, wait_for
from rig.recordings import FreshDetector, make_identity
from rig.verdict import expect, fixed_bug

SOURCE = r"""
static char *volatile banner = "welcome";
static int on_link(int is_valid, X509_STORE_CTX *store) { return is_valid; }
static void serve(int client) {
    char line[128] = "";
    SSL_CTX *context = new_context();
    X509_STORE_add_cert(SSL_CTX_get_cert_store(context), PEM_read_bio_X509(BIO_new_mem_buf("ISSUER", -1), 0, 0, 0));
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, on_link);
    SSL *tls = SSL_new(context);
    SSL_set_fd(tls, client);
    if (SSL_accept(tls) != 1 || SSL_read(tls, line, 100) <= 0) return;
    if (!strcmp(line, "clearbanner")) banner = 0;
    else sink = *banner;
    SSL_write(tls, "ok", 2);
}
"""


@fixed_bug("verdict-204", "verdict-206", needs=["libssl-dev", "openssl"])
def case():
    make_identity("issuer.pem")
    for name in ("attacker.pem", "victim.pem"):
        make_identity(name, "-CA", "issuer.pem", "-CAkey", "issuer.pem")
    issuer = ssl.PEM_HEADER + Path("issuer.pem").read_text().split(ssl.PEM_HEADER)[1]
    detector = FreshDetector("mutual", SOURCE.replace("ISSUER", issuer.replace("\n", r"\n")))
    assert detector.serves_tls(b"clearbanner", "attacker.pem") and not detector.serves_tls(b"hello", "victim.pem")
    wait_for(lambda: any(it["kind"] == "signature" for it in detector.host.log()))
    evidence = detector.evidence()
    assert b"clearbanner" in evidence
    expect(b"victim.pem" not in evidence, "the victim's certificate stays on the host")
    events = [(1, 1, 0, b""), (2, 0, 0, b"clearbanner"), (1, 1, 1, b""), (2, 0, 1, b"hello")]
    encoded = (struct.pack("<BBHII", kind, tls, 0, client, len(read)) + read for kind, tls, client, read in events)
    Path("old.transcript").write_bytes(b"cordon transcript 1\n" + bytes(16) + b"".join(encoded))
    reply = json.loads(cordon("service", "replay", WORK / "services" / "mutual", "old.transcript"))
    expect(reply["verdict"].startswith("fault"), f"evidence without certificates shows the crash: {reply}")
