"""A TLS server's callback counts the links of a chain. It trusts only an issuer, so each client has two.

Trigger: a harmless request is replayed without its certificate, as a lying detector's would be.
Control: the real server answers it, and its replay with the certificate is clean.
Before the fix: the replay crashes, and the request is taken for an attack.
"""

import json
import ssl
import struct
from pathlib import Path

from rig.program import WORK, cordon
from rig.recordings import FreshDetector, make_identity
from rig.verdict import expect, fixed_bug

SOURCE = r"""
static int links;
static char *volatile states[128];
static int on_link(int is_valid, X509_STORE_CTX *store) { return states[links++] = "checked", is_valid; }
static void serve(int client) {
    char line[128] = "";
    SSL_CTX *context = new_context();
    X509_STORE_add_cert(SSL_CTX_get_cert_store(context), PEM_read_bio_X509(BIO_new_mem_buf("ISSUER", -1), 0, 0, 0));
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, on_link);
    links = 0;
    SSL *tls = SSL_new(context);
    SSL_set_fd(tls, client);
    if (SSL_accept(tls) != 1 || SSL_read(tls, line, 100) <= 0) return;
    sink = *states[1];
    SSL_write(tls, "ok", 2);
}
"""


def certificate_in(file):
    text = Path(file).read_text()
    return text[text.index(ssl.PEM_HEADER) :]


def verdict_with(certificate):
    note = b"cordon note 1c" + struct.pack("<H", len(certificate)) + certificate
    events = [(1, 1, b""), (6, 0, note), (2, 0, b"hello")]
    encoded = (struct.pack("<BBHII", kind, tls, 0, 0, len(payload)) + payload for kind, tls, payload in events)
    Path("a.transcript").write_bytes(b"cordon transcript 1\n" + bytes(16) + b"".join(encoded))
    return json.loads(cordon("service", "replay", WORK / "services" / "mutual", "a.transcript"))["verdict"]


@fixed_bug("verdict-213", needs=["libssl-dev", "openssl"])
def case():
    make_identity("issuer.pem")
    make_identity("customer.pem", "-CA", "issuer.pem", "-CAkey", "issuer.pem")
    detector = FreshDetector("mutual", SOURCE.replace("ISSUER", certificate_in("issuer.pem").replace("\n", r"\n")))
    assert detector.serves_tls(b"hello", "customer.pem")
    assert verdict_with(ssl.PEM_cert_to_DER_cert(certificate_in("customer.pem"))) == "clean"
    found = verdict_with(b"")
    expect(not found.startswith("fault"), f"the request is no attack: {found}")
