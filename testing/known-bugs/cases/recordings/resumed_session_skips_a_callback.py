"""A TLS server finds each client's account in its callback for verification, which a resumed session skips.

Trigger: a client resumes its session, so its request meets a null pointer.
Control: the same request is answered after a full handshake, and an overflow on a resumed session is signed.
Expected failure: the crash gets no signature.
"""

import ssl
from contextlib import suppress

from rig.program import wait_for
from rig.recordings import FreshDetector, make_identity
from rig.verdict import expect, open_bug

SOURCE = r"""
static char *volatile account;
static int on_link(int is_valid, X509_STORE_CTX *store) { return account = "customer", 1; }
static void serve(int client) {
    static SSL_CTX *context;
    char line[128] = "";
    if (!context) context = new_context();
    SSL_CTX_set_session_id_context(context, "app", 3);
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, on_link);
    SSL *tls = SSL_new(context);
    SSL_set_fd(tls, client);
    if (fork()) return (void)wait(0);
    if (SSL_accept(tls) != 1 || SSL_read(tls, line, 100) <= 0) _exit(0);
    if (*line == '!') plain_bug(line);
    sink = *account;
    SSL_write(tls, "ok", 2);
    _exit(0);
}
"""


@open_bug("verdict-210", needs=["libssl-dev", "openssl"])
def case():
    make_identity("customer.pem")
    detector = FreshDetector("resuming", SOURCE)
    host = detector.host
    context = ssl.create_default_context(cafile="identity.pem")
    context.check_hostname = False
    context.load_cert_chain("customer.pem")

    def session_after(request, session=None):
        with context.wrap_socket(detector.connect(), session=session) as client, suppress(OSError):
            assert client.session_reused == bool(session)
            client.sendall(request)
            return client.session if client.recv(2) == b"ok" else None
        return None

    def signed():
        return sum(it["kind"] == "signature" for it in host.log())

    assert (session := session_after(b"hello")) and not session_after(b"!" * 40, session)
    wait_for(lambda: signed() == 1)
    assert (session := session_after(b"hello")) and not session_after(b"hello", session)
    wait_for(lambda: signed() == 2 or "unreproduced" in host.said())
    expect(signed() == 2, "the crash on a resumed session is signed")
