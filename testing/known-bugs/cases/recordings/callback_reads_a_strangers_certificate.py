"""A TLS server asks for an optional certificate, and its callback looks at each and lets it through.

Trigger: the client that crashes it offers a certificate that it has signed itself.
Control: another crash is signed, whose client offers none.
Before the fix: the crash gets no signature.
"""

from rig.program import wait_for
from rig.recordings import FreshDetector, make_identity
from rig.verdict import expect, fixed_bug

SOURCE = r"""
static char *volatile nowhere;
__attribute__((noinline)) void first_crash(void) { sink = *nowhere; }
__attribute__((noinline)) void second_crash(void) { *nowhere = 1; }
static int on_link(int is_valid, X509_STORE_CTX *store) { return !!X509_STORE_CTX_get_current_cert(store); }
static void serve(int client) {
    if (fork()) return (void)wait(0);
    char line[128] = "";
    SSL_CTX *context = new_context();
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER, on_link);
    SSL *tls = SSL_new(context);
    SSL_set_fd(tls, client);
    if (SSL_accept(tls) != 1 || SSL_read(tls, line, 100) <= 0) _exit(0);
    if (*line == '1') first_crash();
    if (*line == '2') second_crash();
    SSL_write(tls, "ok", 2);
    _exit(0);
}
"""


@fixed_bug("verdict-170", needs=["libssl-dev", "openssl"])
def case():
    make_identity("stranger.pem")
    detector = FreshDetector("optional", SOURCE)
    host = detector.host

    def signed():
        return sum(it["kind"] == "signature" for it in host.log())

    assert detector.serves_tls(b"hello", "stranger.pem") and not detector.serves_tls(b"1")
    wait_for(lambda: signed() == 1)
    assert not detector.serves_tls(b"2", "stranger.pem")
    wait_for(lambda: signed() == 2 or "unreproduced" in host.said())
    expect(signed() == 2, "the crash is signed though its client offered a certificate")
