"""A server prepares each connection in the callbacks of its handshake.

Trigger: the guard is asked about harmless requests that need the callback for the name or the certificate.
Control: the real server answers each, and the guard blocks an attack.
Before the fix: the replay skips the callbacks and faults, so each request is blocked.
"""

from rig.program import wait_for
from rig.recordings import FreshDetector
from rig.verdict import expect, fixed_bug

SOURCE = r"""
static int visits, *counters[3];
static int on_name(SSL *tls, int *alert, void *_) { return counters[0] = &visits, SSL_TLSEXT_ERR_OK; }
static int on_certificate(SSL *tls, void *_) { return counters[2] = &visits, 1; }
static void serve(int client) {
    char line[128] = "";
    SSL_CTX *context = new_context();
    SSL_CTX_set_tlsext_servername_callback(context, on_name);
    SSL_CTX_set_cert_cb(context, on_certificate, 0);
    memset(counters, 0, sizeof counters);
    SSL *tls = SSL_new(context);
    SSL_set_fd(tls, client);
    if (SSL_accept(tls) != 1 || SSL_read(tls, line, 100) <= 0) return;
    if (*line == '!') plain_bug(line);
    if (*line >= '0' && *line <= '2') ++*counters[*line - '0'];
    SSL_write(tls, "ok", 2);
}
"""


@fixed_bug("verdict-93")
def case():
    detector = FreshDetector("callbacks", SOURCE)
    assert not detector.serves_tls(b"!" * 40)
    wait_for(lambda: detector.signatures() == 1)
    wait_for(lambda: detector.host.blocks(b"!" * 50))
    for request in (b"0 name", b"2 certificate"):
        assert detector.serves_tls(request)
        reply = detector.host.verdict(request, report=True)
        expect(reply["verdict"] != "block", f"{request} is not blocked: {reply}")
