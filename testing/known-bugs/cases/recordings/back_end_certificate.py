"""A server asks a back end over TLS, and its bugs come after the reply.

Trigger: it looks at the back end's certificate first.
Control: an attack that draws no such look is signed.
Before the fix: the look ends the replay, and the attack gets no signature.
"""

import socket
import ssl

from rig.program import background, wait_for
from rig.recordings import FreshDetector
from rig.verdict import expect, fixed_bug

SOURCE = r"""
static void serve(int client) {
    char line[128] = "", row[8] = "";
    if (read(client, line, 100) <= 0) return;
    int link = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = {AF_INET, htons(7900), {htonl(INADDR_LOOPBACK)}};
    SSL *tls = SSL_new(SSL_CTX_new(TLS_client_method()));
    if (!connect(link, (void *)&address, sizeof address) && SSL_set_fd(tls, link) && SSL_connect(tls) == 1) {
        if (*line == 'x') sink = !SSL_get0_peer_certificate(tls);
        SSL_write(tls, "?", 1), SSL_read(tls, row, 7);
    }
    close(link);
    if (*row && *line == '!') plain_bug(line);
    if (*row && *line == 'x') second_bug(line);
    write(client, "ok", 2);
}
"""


def back_end(listener):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain("identity.pem")
    while True:
        with context.wrap_socket(listener.accept()[0], server_side=True) as link:
            link.recv(1)
            link.sendall(b"row")


@fixed_bug("verdict-97")
def case():
    detector = FreshDetector("front", SOURCE)
    background(back_end, socket.create_server(("127.0.0.1", 7900)))
    assert not detector.server.serves(b"!" * 40)
    wait_for(lambda: detector.signatures() == 1)
    assert not detector.server.serves(b"x" * 40)
    expect(detector.signs_second_bug(), "the attack after a look at the certificate is signed")
