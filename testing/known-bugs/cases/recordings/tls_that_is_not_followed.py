"""An attack gets no signature if its TLS begins after `STARTTLS`, or goes through memory BIOs.

Trigger: the server overflows on a line that it reads in one of those ways.
Control: the same server, with TLS on the socket from the first byte, has its attack signed.
Before the fix: neither of the others is.
"""

import ssl
from contextlib import suppress

from rig.recordings import FreshDetector
from rig.verdict import expect, fixed_bug

SOURCE = r"""
/* Sends what OpenSSL has written, and gives it what the client sends next. */
static int pump(SSL *tls, int client) {
    char bytes[8192];
    int length = BIO_read(SSL_get_wbio(tls), bytes, sizeof bytes);
    if (length > 0) write(client, bytes, length);
    length = read(client, bytes, sizeof bytes);
    return length > 0 && BIO_write(SSL_get_rbio(tls), bytes, length);
}
static void serve(int client) {
    char line[128] = "";
    SSL *tls = SSL_new(new_context());
    if (STARTS_PLAIN && (read(client, line, 8) != 8 || strcmp(line, "STARTTLS") || write(client, "go", 2) < 0)) return;
    IN_MEMORY ? SSL_set_bio(tls, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem())) : SSL_set_fd(tls, client);
    while (SSL_accept(tls) != 1) if (!IN_MEMORY || !pump(tls, client)) return;
    while (SSL_read(tls, line, 100) <= 0) if (!IN_MEMORY || !pump(tls, client)) return;
    plain_bug(line);
}
"""


def is_signed(name, starts_plain=0, in_memory=0):
    detector = FreshDetector(name, f"#define STARTS_PLAIN {starts_plain}\n#define IN_MEMORY {in_memory}\n{SOURCE}")
    context, plain = ssl.create_default_context(cafile="identity.pem"), detector.connect()
    context.check_hostname = False
    if starts_plain:
        plain.sendall(b"STARTTLS")
        assert plain.recv(2) == b"go"
    with context.wrap_socket(plain) as client, suppress(OSError):
        client.sendall(b"x" * 40)
        client.recv(1)
    outcome = detector.signs(1)
    detector.fleet.stop()
    return outcome


@fixed_bug("sandbox-502")
def case():
    assert is_signed("control")
    expect(is_signed("upgraded", starts_plain=1), "the attack after STARTTLS is signed")
    expect(is_signed("pumped", in_memory=1), "the attack through memory BIOs is signed")
