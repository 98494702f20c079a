"""An attack needs something of its connection that is not in the bytes that the server reads.

Trigger: each bug lies behind one of these: ALPN, SNI, a client's certificate, OpenSSL's filter for BIOs, a client's
address, or a token from one of three sources.
Control: a bug behind none of them is signed.
Before the fix: no other is, and a replay that lacks the certificate gives a verdict.
"""

import socket
import ssl
import subprocess
from contextlib import suppress

from rig.fleet import LabFleet
from rig.program import PATIENCE, WORK, cordon, wait_for
from rig.servers import Server
from rig.verdict import eventually, expect, fixed_bug

SOURCE = r"""
#include <arpa/inet.h>
#include <fcntl.h>
#include <openssl/ssl.h>
#include <signal.h>
#include <string.h>
#include <unistd.h>
static volatile char sink;
static int has_agreed;
/* The planted bugs. */
#define BUG(letter) __attribute__((noinline)) void bug_##letter(char *s) { char name[8]; sink = *strcpy(name, s); }
BUG(c) BUG(p) BUG(n) BUG(x) BUG(f) BUG(o) BUG(t)
static int agree(SSL *tls, const uint8_t **out, uint8_t *length, const uint8_t *in, unsigned n, void *_) {
    return has_agreed = 1, *out = in + 1, *length = *in, SSL_TLSEXT_ERR_OK;
}
static void serve(SSL *tls, int is_local, int device) {
    char line[128] = "", token[32];
    unsigned drawn[2];
    const unsigned char *protocol;
    getentropy(drawn, 4), read(device, drawn + 1, 4);
    SSL_write(tls, token, sprintf(token, "%08x%08x%08x", drawn[0], drawn[1], arc4random()));
    if (SSL_read(tls, line, 127) <= 0) return;
    SSL_get0_alpn_selected(tls, &protocol, drawn);
    if (*line == 'c') bug_c(line);
    if (*line == 'p' && *drawn == 2 && has_agreed) bug_p(line);
    if (*line == 'n' && SSL_get_servername(tls, 0)) bug_n(line);
    if (*line == 'x' && X509_get_subject_name(SSL_get0_peer_certificate(tls))) bug_x(line);
    if (*line == 'o' && !is_local) bug_o(line);
    if (*line == 't' && !strcmp(line + 1, token)) bug_t(line);
    BIO *filter = BIO_new(BIO_f_ssl());
    BIO_set_ssl(filter, tls, BIO_NOCLOSE);
    if (*line == 'f' && BIO_puts(filter, "more") > 0 && BIO_read(filter, line, 127) > 0) bug_f(line);
}
int main(int count, char **words) {
    SSL_CTX *context = SSL_CTX_new(TLS_server_method());
    const char *identity = *words[1] == '0' ? IDENTITY : "identity.pem";
    SSL_CTX_use_certificate_chain_file(context, identity);
    SSL_CTX_use_PrivateKey_file(context, identity, SSL_FILETYPE_PEM);
    SSL_CTX_load_verify_locations(context, identity, 0);
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, 0);
    SSL_CTX_set_alpn_select_cb(context, agree, 0);
    signal(SIGPIPE, SIG_IGN);
    struct sockaddr_in address = {AF_INET, htons(atoi(words[1])), {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0), device = open("/dev/urandom", O_RDONLY);
    if (bind(listener, (void *)&address, size) || listen(listener, 16)) return 1;
    getsockname(listener, (void *)&address, &size);
    dprintf(1, "listening on %d\n", ntohs(address.sin_port));
    for (int client; (client = accept(listener, (void *)&address, &size)) >= 0; close(client)) {
        SSL *tls = SSL_new(context);
        SSL_set_fd(tls, client);
        if (SSL_accept(tls) == 1) serve(tls, address.sin_addr.s_addr == htonl(INADDR_LOOPBACK), device);
    }
}
"""
SETTINGS = 'name = "vault"\ncommand = ["./server", "7000"]\nthrowaway_keys = ["identity.pem"]\n'
MAKE_IDENTITY = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=vault -keyout identity.pem -out identity.pem"


@fixed_bug("verdict-5", "verdict-6", "verdict-41")
def case():
    (folder := WORK / "services" / "vault").mkdir(parents=True)
    (folder / "server.c").write_text(SOURCE)
    (folder / "service.toml").write_text(SETTINGS)
    subprocess.run(MAKE_IDENTITY.split(), cwd=folder, capture_output=True, check=True)
    identity = folder / "identity.pem"
    cordon("cc", "-O1", "-w", f'-DIDENTITY="{identity}"', "-o", "server", "server.c", "-lssl", "-lcrypto", cwd=folder)
    host = LabFleet(services=[folder]).hosts[0]
    server = Server(host, folder, detect="always")
    wait_for(lambda: any(it["detector"] for it in host.status().get("servers", [])))
    context = ssl.create_default_context(cafile=identity)
    context.load_cert_chain(identity)
    context.set_alpn_protocols(["h2"])

    def attack(letter):
        plain = socket.create_connection(("127.0.0.1", server.port), PATIENCE, ("127.0.0.9", 0))
        with context.wrap_socket(plain, server_hostname="vault") as client, suppress(OSError):
            request = letter + client.recv(24)
            while client.send(request) and client.recv(4):
                pass

    def has_signatures(count):
        return lambda: host.status()["servers"][0]["signatures"] == count

    attack(b"c")
    wait_for(has_signatures(1))
    for count, letter in enumerate("pnxfot", 2):
        attack(letter.encode())
        expect(eventually(has_signatures(count)), f"the attack on bug_{letter} is signed")
    expect(host.detect(b"x")[1]["status"] == "unchecked", "a replay that lacks the certificate gives no verdict")
