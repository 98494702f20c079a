"""A TLS server with a planted bug, and with a callback for the client's hello that a case supplies."""

import socket
import ssl
import subprocess

from rig.program import PATIENCE, WORK, cordon

SOURCE = r"""
#include <arpa/inet.h>
#include <openssl/ssl.h>
#include <signal.h>
#include <string.h>
#include <unistd.h>
static volatile int sink;
/* The planted bug. */
__attribute__((noinline)) static void greet(const char *text) {
    char *volatile name = malloc(16);
    strcpy(name, text);
}
static int on_hello(SSL *tls, int *alert, void *argument) { ON_HELLO }
int main(int count, char **words) {
    SSL_CTX *context = SSL_CTX_new(TLS_server_method());
    SSL_CTX_use_certificate_chain_file(context, "id.pem");
    SSL_CTX_use_PrivateKey_file(context, "id.pem", SSL_FILETYPE_PEM);
    SSL_CTX_set_client_hello_cb(context, on_hello, 0);
    struct sockaddr_in address = {AF_INET, htons(atoi(words[1])), {htonl(INADDR_LOOPBACK)}};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (void *)&address, sizeof address) || listen(listener, 16)) return 1;
    getsockname(listener, (void *)&address, &(socklen_t){sizeof address});
    signal(SIGPIPE, SIG_IGN);
    dprintf(1, "listening on %d\n", ntohs(address.sin_port));
    for (int client; (client = accept(listener, 0, 0)) >= 0; close(client)) {
        char line[128] = "";
        SSL *tls = SSL_new(context);
        SSL_set_fd(tls, client);
        if (SSL_accept(tls) == 1 && SSL_read(tls, line, 100) > 0) {
            ON_REQUEST
            greet(line), SSL_write(tls, "ok", 2);
        }
        SSL_free(tls);
    }
}
"""
IDENTITY = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=app -keyout id.pem -out id.pem"
ATTACK = b"A" * 40


def tls_server(name, on_hello, on_request=""):
    """Builds the server, and returns its folder, in which it must run. `on_hello` is the callback's body."""
    (folder := WORK / "services" / name).mkdir(parents=True)
    (folder / "server.c").write_text(SOURCE.replace("ON_HELLO", on_hello).replace("ON_REQUEST", on_request))
    settings = f'name = "{name}"\ncommand = ["./server", "7000"]\nthrowaway_keys = ["id.pem"]\n'
    (folder / "service.toml").write_text(settings)
    subprocess.run(IDENTITY.split(), cwd=folder, check=True, capture_output=True)
    cordon("cc", "-O2", "-w", "-o", "server", "server.c", "-lssl", "-lcrypto", cwd=folder)
    cordon("service", "build", folder)
    return folder


def serves(server, request, identity=None):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if identity:
        context.load_cert_chain(identity)
    with context.wrap_socket(socket.create_connection(("127.0.0.1", server.port), PATIENCE)) as client:
        client.sendall(request)
        return client.recv(2) == b"ok"
