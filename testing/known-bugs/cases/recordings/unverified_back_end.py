"""A server's callback accepts its back end's certificate, whose issuer is not among the trusted ones.

Trigger: the attack crashes the server after it has asked the back end.
Control: the real server answers a harmless request. `back_end_certificate_field.py` has no callback, and is signed.
Before the fix: the attack gets no signature.
"""

import socket
import ssl

from rig.program import background, wait_for
from rig.recordings import FreshDetector
from rig.verdict import expect, fixed_bug

SOURCE = r"""
static char *volatile nowhere;
static int on_link(int is_valid, X509_STORE_CTX *store) { return 1; }
static void serve(int client) {
    char line[128] = "", row[8] = "";
    if (read(client, line, 100) <= 0) return;
    int link = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = {AF_INET, htons(7900), {htonl(INADDR_LOOPBACK)}};
    SSL_CTX *context = SSL_CTX_new(TLS_client_method());
    SSL_CTX_set_verify(context, SSL_VERIFY_NONE, on_link);
    SSL *tls = SSL_new(context);
    if (!connect(link, (void *)&address, sizeof address) && SSL_set_fd(tls, link) && SSL_connect(tls) == 1) {
        SSL_write(tls, "?", 1), SSL_read(tls, row, 7);
    }
    if (*row && *line == 'x') sink = *nowhere;
    close(link);
    write(client, "ok", 2);
}
"""


def back_end(listener):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain("identity.pem")
    while True:
        with context.wrap_socket(listener.accept()[0], server_side=True) as link:
            link.sendall(link.recv(1))


@fixed_bug("verdict-205", needs=["libssl-dev", "openssl"])
def case():
    detector = FreshDetector("front", SOURCE)
    background(back_end, socket.create_server(("127.0.0.1", 7900)))
    assert detector.server.serves(b"hello") and not detector.server.serves(b"x")
    host = detector.host
    wait_for(lambda: any(it["kind"] == "signature" for it in host.log()) or "unreproduced" in host.said())
    expect("unreproduced" not in host.said(), "the attack is signed")
