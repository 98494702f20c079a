"""A server prepares each connection in its callback for the client's hello.

Trigger: the guard is asked about a harmless request that needs what the callback did.
Control: the real server answers it, and the guard blocks an attack.
Before the fix: the replay skips that callback and faults, so the request is blocked.
"""

from rig.program import wait_for
from rig.recordings import FreshDetector
from rig.verdict import expect, fixed_bug, never

SOURCE = r"""
static int visits, *volatile counter;
static int on_hello(SSL *tls, int *alert, void *_) { return counter = &visits, 1; }
static void serve(int client) {
    char line[128] = "";
    SSL_CTX *context = new_context();
    SSL_CTX_set_client_hello_cb(context, on_hello, 0);
    counter = 0;
    SSL *tls = SSL_new(context);
    SSL_set_fd(tls, client);
    if (SSL_accept(tls) != 1 || SSL_read(tls, line, 100) <= 0) return;
    if (*line == '!') plain_bug(line);
    if (*line == 'v') ++*counter;
    SSL_write(tls, "ok", 2);
}
"""


@fixed_bug("verdict-93")
def case():
    detector = FreshDetector("hello", SOURCE)
    assert not detector.serves_tls(b"!" * 40) and detector.serves_tls(b"visit")
    wait_for(lambda: detector.host.blocks(b"!" * 50))
    is_never_blocked = never(lambda: detector.host.verdict(b"visit", report=True)["verdict"] == "block")
    expect(is_never_blocked, "the harmless request is not blocked")
