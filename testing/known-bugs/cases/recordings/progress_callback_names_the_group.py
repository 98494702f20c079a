"""A TLS server logs each handshake's key exchange in its callback for progress.

Trigger: the callback calls `SSL_get_negotiated_group` when the handshake is done.
Control: the real server answers a harmless request.
Before the fix: an overflow gets no signature.
"""

from rig.program import wait_for
from rig.recordings import FreshDetector
from rig.verdict import expect, fixed_bug

SOURCE = r"""
static void on_progress(const SSL *tls, int step, int _) {
    if (step & SSL_CB_HANDSHAKE_DONE) dprintf(1, "group %ld\n", SSL_get_negotiated_group((SSL *)tls));
}
static void serve(int client) {
    char line[128] = "";
    SSL_CTX *context = new_context();
    SSL_CTX_set_info_callback(context, on_progress);
    SSL *tls = SSL_new(context);
    SSL_set_fd(tls, client);
    if (SSL_accept(tls) != 1 || SSL_read(tls, line, 100) <= 0) return;
    if (*line == '!') plain_bug(line);
    SSL_write(tls, "ok", 2);
}
"""


@fixed_bug("verdict-200", needs=["libssl-dev", "openssl"])
def case():
    detector = FreshDetector("logging", SOURCE)
    assert detector.serves_tls(b"hello") and not detector.serves_tls(b"!" * 40)
    wait_for(lambda: detector.signatures() or "unreproduced" in detector.host.said())
    expect(detector.signatures() == 1, "the overflow is signed")
