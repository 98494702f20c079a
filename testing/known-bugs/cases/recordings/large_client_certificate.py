"""A server demands a client's certificate and looks at it, before a bug that does not depend on it.

Trigger: the attacker's certificate is too large to be recorded.
Control: an attack with a small certificate is signed.
Before the fix: the look ends the replay, and the attack gets no signature.
"""

from rig.program import wait_for
from rig.recordings import FreshDetector, make_identity
from rig.verdict import expect, fixed_bug

SOURCE = r"""
static int trust(int is_valid, X509_STORE_CTX *store) { return 1; }
static void serve(int client) {
    char line[128] = "";
    SSL_CTX *context = new_context();
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, trust);
    SSL *tls = SSL_new(context);
    SSL_set_fd(tls, client);
    if (SSL_accept(tls) != 1 || SSL_read(tls, line, 100) <= 0) return;
    X509 *peer = SSL_get0_peer_certificate(tls);
    if (peer) X509_get_subject_name(peer);
    if (*line == '!') plain_bug(line);
    if (*line == 'x') second_bug(line);
    SSL_write(tls, "ok", 2);
}
"""


@fixed_bug("verdict-94")
def case():
    make_identity("small.pem")
    make_identity("large.pem", "-addext", "subjectAltName=" + ",".join(f"DNS:client{n}.example" for n in range(400)))
    detector = FreshDetector("demanding", SOURCE)
    assert detector.serves_tls(b"hello", "large.pem")
    assert not detector.serves_tls(b"!" * 40, "small.pem")
    wait_for(lambda: detector.signatures() == 1)
    assert not detector.serves_tls(b"x" * 40, "large.pem")
    expect(detector.signs_second_bug(), "the attack with a large certificate is signed")
