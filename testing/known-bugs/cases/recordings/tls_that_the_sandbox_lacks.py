"""An attack is signed even if the server's handshake needs a rare curve, or comes twice.

Trigger: the server has TLS 1.2, and either has a key of P-521 or renegotiates before it reads.
Control: each answers a harmless request, and with a key of P-384 and no renegotiation the attack is signed.
Before the fix: neither of the others is.
"""

import ssl
import subprocess
from contextlib import suppress

from rig import recordings
from rig.verdict import expect, fixed_bug

SOURCE = r"""
static void serve(int client) {
    char line[128] = "";
    SSL_CTX *context = new_context();
    SSL_CTX_set_max_proto_version(context, TLS1_2_VERSION);
    SSL *tls = SSL_new(context);
    SSL_set_fd(tls, client);
    if (SSL_accept(tls) != 1) return;
    if (RENEGOTIATES) SSL_renegotiate(tls), SSL_do_handshake(tls);
    if (SSL_read(tls, line, 100) <= 0) return;
    if (*line == '!') plain_bug(line);
    SSL_write(tls, "ok", 2);
}
"""


def serves(detector, request):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with context.wrap_socket(detector.connect()) as client, suppress(OSError):
        client.sendall(request)
        return client.recv(2) == b"ok"
    return False


def is_signed(name, curve, renegotiates=0):
    def make_identity(file):
        words = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", f"ec_paramgen_curve:{curve}", "-nodes"]
        subprocess.run([*words, "-subj", "/CN=app", "-keyout", file, "-out", file], capture_output=True, check=True)

    recordings.make_identity = make_identity
    detector = recordings.FreshDetector(name, SOURCE.replace("RENEGOTIATES", str(renegotiates)))
    assert serves(detector, b"hello") and not serves(detector, b"!" * 40)
    outcome = detector.signs(1)
    detector.fleet.stop()
    return outcome


@fixed_bug("sandbox-510", needs=["libssl-dev", "openssl"])
def case():
    assert is_signed("control", "P-384")
    expect(is_signed("curve", "P-521"), "the attack on a server with a key of P-521 is signed")
    expect(is_signed("renewed", "P-384", renegotiates=1), "the attack after a renegotiation is signed")
