"""A server demands certificates, and its callback for verifying them looks at each.

Trigger: an attacker stores a null pointer, and another customer's request trips over it.
Control: the crash is signed, and its evidence has the attacker's request.
Before the fix: the evidence also has the victim's certificate.
"""

import ssl
from pathlib import Path

from rig.program import wait_for
from rig.recordings import FreshDetector, make_identity
from rig.verdict import expect, fixed_bug

SOURCE = r"""
static char *volatile banner = "welcome";
static int on_link(int is_valid, X509_STORE_CTX *store) { return is_valid && X509_STORE_CTX_get_current_cert(store); }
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


@fixed_bug("verdict-170", needs=["libssl-dev", "openssl"])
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
