"""A bug gets no signature if it needs a client's certificate to have expired.

Trigger: the server admits every client, and reaches its bug only for one that did not verify for a given reason.
Control: the attack of a client with a self-signed certificate is signed.
Expected failure: the detector stops the attack of a client whose certificate has expired, and it gets no signature.
"""

import ssl
import subprocess
from pathlib import Path

from rig.program import wait_for
from rig.recordings import FreshDetector, make_identity
from rig.verdict import expect, fixed_bug

SOURCE = r"""
static int on_link(int is_valid, X509_STORE_CTX *store) { return 1; }
static void serve(int client) {
    char line[128] = "";
    SSL_CTX *context = new_context();
    X509_STORE_add_cert(SSL_CTX_get_cert_store(context), PEM_read_bio_X509(BIO_new_mem_buf("ISSUER", -1), 0, 0, 0));
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER, on_link);
    SSL *tls = SSL_new(context);
    SSL_set_fd(tls, client);
    if (SSL_accept(tls) != 1 || SSL_read(tls, line, 100) <= 0) return;
    if (SSL_get_verify_result(tls) == ERROR) plain_bug(line);
    SSL_write(tls, "ok", 2);
}
"""
EXPIRED = """openssl req -new -newkey ed25519 -nodes -subj /CN=expired -keyout expired.pem -out request
openssl x509 -req -in request -CA issuer.pem -CAkey issuer.pem -days -1 >> expired.pem"""


def signs_attack_of(client, error):
    issuer = ssl.PEM_HEADER + Path("issuer.pem").read_text().split(ssl.PEM_HEADER)[1]
    source = SOURCE.replace("ERROR", f"X509_V_ERR_{error}").replace("ISSUER", issuer.replace("\n", r"\n"))
    detector = FreshDetector(client, source)

    def is_signed():
        return any(it["kind"] == "signature" for it in detector.host.log())

    assert not detector.serves_tls(b"A" * 40, f"{client}.pem")
    wait_for(lambda: is_signed() or '"event":"unreproduced"' in detector.host.said())
    return is_signed()


@fixed_bug("verdict-286", needs=["libssl-dev", "openssl"])
def case():
    make_identity("issuer.pem")
    make_identity("stranger.pem")
    subprocess.run(["sh", "-ec", EXPIRED], capture_output=True, check=True)
    assert signs_attack_of("stranger", "DEPTH_ZERO_SELF_SIGNED_CERT")
    expect(signs_attack_of("expired", "CERT_HAS_EXPIRED"), "the attack is signed")
