"""A pipelined overrun ends a TLS server whose own `BIO` queues the encrypted replies for a later `write`.

Trigger: the overrun follows two answered requests in one record.
Control: the server outlives that if OpenSSL writes to the socket.
Expected failure: the worker ends.
"""

import socket
import ssl
import subprocess
from contextlib import suppress

from rig.fleet import LabFleet
from rig.program import PATIENCE, WORK
from rig.servers import MAIN, armed_server, command_server
from rig.tls import IDENTITY
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <openssl/ssl.h>
#include <signal.h>
#include <unistd.h>
static int client, queued;
static char queue[4096];
static int add_to_queue(BIO *own, const char *bytes, int length) {
    return memcpy(queue + queued, bytes, length), queued += length, length;
}
static long control(BIO *own, int order, long number, void *pointer) { return order == BIO_CTRL_FLUSH; }
__attribute__((noinline)) static void do_NAME(char *s) {
    char *volatile name = malloc(16);
    strcpy(name, s); /* The planted bug. */
}
static void do_TLS(char *s) {
    SSL_CTX *context = SSL_CTX_new(TLS_server_method());
    SSL_CTX_use_certificate_chain_file(context, PEM), SSL_CTX_use_PrivateKey_file(context, PEM, SSL_FILETYPE_PEM);
    SSL *tls = SSL_new(context);
    signal(SIGPIPE, SIG_IGN), write(client, "ok", 2), SSL_set_fd(tls, client), SSL_accept(tls);
    BIO_METHOD *method = BIO_meth_new(BIO_get_new_index(), "queue");
    BIO_meth_set_write(method, add_to_queue), BIO_meth_set_ctrl(method, control);
    if (*s == 'q') SSL_set0_wbio(tls, BIO_new(method));
    char input[1024];
    for (int length; (length = SSL_read(tls, input, sizeof input)) > 0;) {
        for (char *line = input, *end; (end = memchr(line, '\n', input + length - line)); line = end + 1) {
            *end = 0, do_NAME(line);
            if (SSL_write(tls, "ok", 2) <= 0 || (queued && write(client, queue, queued) < 0)) return;
            queued = 0;
        }
    }
}
"""
LONG_NAME = b"x" * 100


def outlives_attack(host, folder, output):
    server = armed_server(host, folder)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    plain = socket.create_connection(("127.0.0.1", server.port), PATIENCE)
    plain.sendall(b"TLS " + output)
    assert plain.recv(2) == b"ok"
    with context.wrap_socket(plain) as client, suppress(ConnectionError, ssl.SSLError):
        client.sendall(b"ada\nbob\n" + LONG_NAME + b"\n")
        while client.recv(2):
            pass
    with suppress(ConnectionError):
        if server.serves(b"NAME ada"):
            return True
    assert server.process.wait() == 86
    return False


@fixed_bug("undo-135", needs=["libssl-dev", "openssl"])
def case():
    subprocess.run(IDENTITY.split(), cwd=WORK, check=True, capture_output=True)
    flags = [f'-DPEM="{WORK}/id.pem"', "-lssl", "-lcrypto"]
    folder = command_server("names", SOURCE, MAIN.replace("int client =", "client ="), flags)
    fleet = LabFleet(services=[folder])
    fleet.confirm(b"NAME " + LONG_NAME)
    assert outlives_attack(fleet.hosts[-1], folder, b"socket")
    expect(outlives_attack(fleet.hosts[-2], folder, b"queue"), "the server outlives the attack")
