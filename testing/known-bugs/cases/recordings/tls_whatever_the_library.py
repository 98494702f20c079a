"""A server's bug lies behind TLS that is not OpenSSL's on a socket from the first byte.

Trigger: each port has another library, another way to its socket or a `STARTTLS`, and each attack needs something else
of its handshake. The live server has another key than its build.
Control: the server answers a harmless request at each port.
Before the fix: only the attack on the first port is signed.
"""

import shutil
import socket
import ssl
from contextlib import suppress

from rig.program import PATIENCE, WORK, background, cordon
from rig.recordings import Detector, make_identity
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <arpa/inet.h>
#include <gnutls/gnutls.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <signal.h>
#include <string.h>
#include <unistd.h>
enum { ON_SOCKET, OWN_BIO, IN_MEMORY, GNUTLS, WAYS, PORTS = 2 * WAYS };
static volatile char sink;
static SSL_CTX *context;
static gnutls_certificate_credentials_t credentials;
/* The planted bugs. */
#define BUG(letter) __attribute__((noinline)) void bug_##letter(char *s) { char name[8]; sink = *strcpy(name, s); }
BUG(0) BUG(1) BUG(2) BUG(3) BUG(4) BUG(5) BUG(6) BUG(7) BUG(n) BUG(v) BUG(c) BUG(g) BUG(e) BUG(b)
static void (*const bugs[])(char *) = {bug_0, bug_1, bug_2, bug_3, bug_4, bug_5, bug_6, bug_7};
static int pull(BIO *bio, char *bytes, int size) { return read((long)BIO_get_data(bio), bytes, size); }
static int push(BIO *bio, const char *bytes, int size) { return write((long)BIO_get_data(bio), bytes, size); }
static long control(BIO *bio, int command, long number, void *argument) { return command == BIO_CTRL_FLUSH; }
static int flush(SSL *tls, int client) {
    char bytes[8192];
    int length = BIO_read(SSL_get_wbio(tls), bytes, sizeof bytes);
    return length <= 0 || write(client, bytes, length) > 0;
}
static int pump(SSL *tls, int client) {
    char bytes[8192];
    int length = flush(tls, client) ? read(client, bytes, sizeof bytes) : 0;
    return length > 0 && BIO_write(SSL_get_rbio(tls), bytes, length);
}
static int asks_back_end(void) {
    char row[8] = "";
    int link = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = {AF_INET, htons(7900), {htonl(INADDR_LOOPBACK)}};
    SSL *tls = SSL_new(SSL_CTX_new(TLS_client_method()));
    return !connect(link, (void *)&address, sizeof address) && write(link, "STARTTLS", 8) && read(link, row, 2) == 2 &&
           SSL_set_fd(tls, link) && SSL_connect(tls) == 1 && SSL_write(tls, "?", 1) && SSL_read(tls, row, 7) == 1;
}
static void with_openssl(int client, int port) {
    char line[128] = "", subject[128] = "";
    int way = port % WAYS;
    SSL *tls = SSL_new(context);
    if (way == ON_SOCKET) SSL_set_fd(tls, client);
    if (way == IN_MEMORY) SSL_set_bio(tls, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    if (way == OWN_BIO) {
        BIO_METHOD *method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "own");
        BIO_meth_set_read(method, pull), BIO_meth_set_write(method, push), BIO_meth_set_ctrl(method, control);
        BIO *bio = BIO_new(method);
        BIO_set_data(bio, (void *)(long)client), BIO_set_init(bio, 1), SSL_set_bio(tls, bio, bio);
    }
    while (SSL_accept(tls) != 1) if (way != IN_MEMORY || !pump(tls, client)) return;
    while (SSL_read(tls, line, 100) <= 0) if (way != IN_MEMORY || !pump(tls, client)) return;
    const char *name = SSL_get_servername(tls, 0);
    X509 *peer = SSL_get0_peer_certificate(tls);
    if (peer) X509_NAME_oneline(X509_get_subject_name(peer), subject, sizeof subject);
    if (*line == '!') bugs[port](line);
    if (*line == 'n' && name && !strcmp(name, "no name!")) bug_n(line);
    if (*line == 'v' && SSL_version(tls) == TLS1_2_VERSION) bug_v(line);
    if (*line == 'c' && strstr(subject, "customer") && !SSL_get_verify_result(tls)) bug_c(line);
    if (*line == 'b' && asks_back_end()) bug_b(line);
    SSL_write(tls, "ok", 2);
    if (way == IN_MEMORY) flush(tls, client);
    if (*line == 'e' && SSL_get_error(tls, SSL_read(tls, subject, 1)) != SSL_ERROR_ZERO_RETURN) bug_e(line);
}
static void with_gnutls(int client, int port) {
    char line[128] = "";
    unsigned flaws;
    gnutls_session_t tls;
    gnutls_init(&tls, GNUTLS_SERVER), gnutls_set_default_priority(tls), gnutls_transport_set_int(tls, client);
    gnutls_credentials_set(tls, GNUTLS_CRD_CERTIFICATE, credentials);
    gnutls_certificate_server_set_request(tls, GNUTLS_CERT_REQUEST);
    if (gnutls_handshake(tls) || gnutls_record_recv(tls, line, 100) <= 0) return;
    if (*line == '!') bugs[port](line);
    if (*line == 'g' && !gnutls_certificate_verify_peers2(tls, &flaws) && !flaws) bug_g(line);
    gnutls_record_send(tls, "ok", 2);
}
int main(void) {
    struct pollfd ports[PORTS];
    signal(SIGPIPE, SIG_IGN);
    context = SSL_CTX_new(TLS_server_method());
    SSL_CTX_use_certificate_chain_file(context, "identity.pem");
    SSL_CTX_use_PrivateKey_file(context, "identity.pem", SSL_FILETYPE_PEM);
    SSL_CTX_load_verify_file(context, "identity.pem"), SSL_CTX_set_verify(context, SSL_VERIFY_PEER, 0);
    gnutls_certificate_allocate_credentials(&credentials);
    gnutls_certificate_set_x509_key_file(credentials, "identity.pem", "identity.pem", GNUTLS_X509_FMT_PEM);
    gnutls_certificate_set_x509_trust_file(credentials, "identity.pem", GNUTLS_X509_FMT_PEM);
    for (int port = 0; port < PORTS; port++) {
        struct sockaddr_in address = {AF_INET, htons(7000 + port), {htonl(INADDR_LOOPBACK)}};
        ports[port] = (struct pollfd){socket(AF_INET, SOCK_STREAM, 0), POLLIN};
        if (bind(ports[port].fd, (void *)&address, sizeof address) || listen(ports[port].fd, 16)) return 1;
    }
    dprintf(1, "listening on 7000\n");
    while (poll(ports, PORTS, -1) > 0) for (int port = 0; port < PORTS; port++) {
        char line[9] = "";
        int client = ports[port].revents ? accept(ports[port].fd, 0, 0) : -1;
        if (client < 0) continue;
        if (port < WAYS || (read(client, line, 8) == 8 && !strcmp(line, "STARTTLS") && write(client, "go", 2) > 0))
            (port % WAYS == GNUTLS ? with_gnutls : with_openssl)(client, port);
        close(client);
    }
}
"""
SETTINGS = 'name = "ports"\ncommand = ["./server"]\nthrowaway_keys = ["identity.pem"]\n'
WAYS = ["a socket", "its own BIO", "memory BIOs", "GnuTLS"]
PORTS = WAYS + [f"STARTTLS and {way}" for way in WAYS]


def serves(port, request, name=None, identity=None, version=ssl.TLSVersion.TLSv1_3):
    context = ssl.create_default_context(cafile="identity.pem")
    context.check_hostname, context.maximum_version = False, version
    if identity:
        context.load_cert_chain(identity)
    plain = socket.create_connection(("127.0.0.1", 7000 + port), PATIENCE)
    if port >= len(WAYS):
        plain.sendall(b"STARTTLS")
        assert plain.recv(2) == b"go"
    with context.wrap_socket(plain, server_hostname=name) as client, suppress(OSError):
        client.sendall(request)
        return client.recv(2) == b"ok"
    return False


def back_end(listener):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain("identity.pem")
    plain = listener.accept()[0]
    plain.recv(8)
    plain.sendall(b"go")
    with context.wrap_socket(plain, server_side=True) as link:
        link.sendall(link.recv(1))


@fixed_bug("sandbox-502", needs=["libssl-dev", "libgnutls28-dev", "openssl"])
def case():
    (folder := WORK / "services" / "ports").mkdir(parents=True)
    (folder / "server.c").write_text(SOURCE)
    (folder / "service.toml").write_text(SETTINGS)
    make_identity("identity.pem")
    shutil.move("identity.pem", folder)
    make_identity("identity.pem")
    make_identity("customer.pem", "-CA", "identity.pem", "-CAkey", "identity.pem")
    cordon("cc", "-O1", "-w", "-o", "server", "server.c", "-lssl", "-lcrypto", "-lgnutls", cwd=folder)
    detector = Detector.__new__(Detector)
    detector.start(folder)
    background(back_end, socket.create_server(("127.0.0.1", 7900)))
    assert all(serves(port, b"hello") for port in range(len(PORTS)))
    attacks = [(f"through {way}", port, b"!", {}) for port, way in enumerate(PORTS)] + [
        ("that needs an invalid name", 5, b"n", {"name": "no name!"}),
        ("that needs TLS 1.2", 6, b"v", {"version": ssl.TLSVersion.TLSv1_2}),
        ("that needs a certificate for OpenSSL", 1, b"c", {"identity": "customer.pem"}),
        ("that needs a certificate for GnuTLS", 7, b"g", {"identity": "customer.pem"}),
        ("that needs a close with no notice", 0, b"e", {}),
        ("that needs a back end's STARTTLS", 0, b"b", {}),
    ]
    for count, (what, port, letter, options) in enumerate(attacks, 1):
        serves(port, letter * 40, **options)
        expect(detector.signs(count), f"the attack {what} is signed")
    assert all(serves(port, b"hello") for port in range(len(PORTS)))
