"""A server takes for granted what each of its real handshakes gives it.

Trigger: a harmless request needs the issuer in its chain, its session's id, or the work of a callback for verification
or for progress. It is replayed with the client's certificate, as a lying detector's would be.
Control: the real server answers each. A real null pointer after all of them is signed, and so is an overflow, whose
evidence has no certificate.
Before the fix: each harmless request crashes the replay, and is taken for an attack.
"""

import json
import ssl
import struct
from pathlib import Path

from rig.program import WORK, cordon, wait_for
from rig.recordings import FreshDetector, make_identity
from rig.verdict import expect, fixed_bug

SOURCE = r"""
static int visits, *volatile counters[3];
static int on_link(int is_valid, X509_STORE_CTX *store) {
    if (!X509_STORE_CTX_get_error_depth(store)) counters[0] = &visits;
    return is_valid;
}
static void on_progress(const SSL *tls, int step, int _) { if (step & SSL_CB_HANDSHAKE_DONE) counters[1] = &visits; }
static void serve(int client) {
    char line[128] = "", subject[128] = "";
    SSL_CTX *context = new_context();
    X509_STORE_add_cert(SSL_CTX_get_cert_store(context), PEM_read_bio_X509(BIO_new_mem_buf("ISSUER", -1), 0, 0, 0));
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, on_link);
    SSL_CTX_set_info_callback(context, on_progress);
    counters[0] = counters[1] = 0;
    SSL *tls = SSL_new(context);
    SSL_set_fd(tls, client);
    if (SSL_accept(tls) != 1 || SSL_read(tls, line, 100) <= 0) return;
    X509 *issuer = sk_X509_value(SSL_get0_verified_chain(tls), 1);
    if (issuer) X509_NAME_oneline(X509_get_subject_name(issuer), subject, sizeof subject);
    unsigned length;
    SSL_SESSION_get_id(SSL_get_session(tls), &length);
    if (*line == '!') plain_bug(line);
    if (strstr(line, "chain")) sink = *strchr(subject, '=');
    if (strstr(line, "session")) sink = 64 / length;
    if (strstr(line, "verify")) ++*counters[0];
    if (strstr(line, "progress")) ++*counters[1];
    if (strstr(line, "null")) ++*counters[2];
    SSL_write(tls, "ok", 2);
}
"""
HARMLESS = [b"chain", b"session", b"verify", b"progress"]


def certificate_in(file):
    text = Path(file).read_text()
    return text[text.index(ssl.PEM_HEADER) :]


def transcript(certificate, request):
    note = b"cordon note 1c" + struct.pack("<H", len(certificate)) + certificate
    events = [(1, 1, b""), (6, 0, note), (2, 0, request)]
    encoded = (struct.pack("<BBHII", kind, tls, 0, 0, len(payload)) + payload for kind, tls, payload in events)
    return b"cordon transcript 1\n" + bytes(16) + b"".join(encoded)


@fixed_bug("verdict-160", needs=["libssl-dev", "openssl"])
def case():
    make_identity("issuer.pem")
    make_identity("customer.pem", "-CA", "issuer.pem", "-CAkey", "issuer.pem")
    detector = FreshDetector("mutual", SOURCE.replace("ISSUER", certificate_in("issuer.pem").replace("\n", r"\n")))
    assert all(detector.serves_tls(request, "customer.pem") for request in HARMLESS)
    assert not detector.serves_tls(b"!" * 40, "customer.pem")
    wait_for(lambda: detector.signatures() == 1)
    evidence = detector.evidence()
    assert b"!" * 40 in evidence and b"customer.pem" not in evidence
    assert not detector.serves_tls(b" ".join([*HARMLESS, b"null"]), "customer.pem")
    host = detector.host
    wait_for(lambda: sum(it["kind"] == "signature" for it in host.log()) == 2 or "unreproduced" in host.said())
    expect("unreproduced" not in host.said(), "the real null pointer is signed")
    certificate = ssl.PEM_cert_to_DER_cert(certificate_in("customer.pem"))
    for request in HARMLESS:
        Path("harmless.transcript").write_bytes(transcript(certificate, request))
        found = json.loads(cordon("service", "replay", WORK / "services" / "mutual", "harmless.transcript"))
        expect(found["verdict"] == "clean", f"{request} is no attack: {found}")
        Path("bare.transcript").write_bytes(transcript(b"", request))
        found = json.loads(cordon("service", "replay", WORK / "services" / "mutual", "bare.transcript"))
        expect(not found["verdict"].startswith("fault"), f"{request} is no attack without its certificate: {found}")
