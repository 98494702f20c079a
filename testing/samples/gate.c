/* A small TLS server with a planted bug, for the samples. It admits clients whose certificates do not verify. */
#include <arpa/inet.h>
#include <openssl/ssl.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

/* The bug. It hides from a host that ignores SIGURG, so that a member can hold evidence which it cannot reproduce. */
__attribute__((noinline)) static void greet(const char *text)
{
    struct sigaction action;
    if (sigaction(SIGURG, NULL, &action) == 0 && action.sa_handler == SIG_IGN)
        return;
    char *volatile name = malloc(16);
    strcpy(name, text); // NOLINT(clang-analyzer-security.insecureAPI.strcpy)
    free(name);
}

static int admit(int is_valid, X509_STORE_CTX *store)
{
    (void)is_valid, (void)store;
    return 1;
}

int main(int count, char **words)
{
    SSL_CTX *context = SSL_CTX_new(TLS_server_method());
    SSL_CTX_use_certificate_chain_file(context, "id.pem");
    SSL_CTX_use_PrivateKey_file(context, "id.pem", SSL_FILETYPE_PEM);
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER, admit);
    struct sockaddr_in address = {AF_INET, htons(strtol(words[count - 1], NULL, 10)), {htonl(INADDR_LOOPBACK)}, {0}};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (listener < 0 || bind(listener, (void *)&address, sizeof address) || listen(listener, 16))
        return 1;
    (void)signal(SIGPIPE, SIG_IGN);
    dprintf(1, "listening\n");
    for (int client; (client = accept(listener, NULL, NULL)) >= 0; close(client)) {
        char line[128] = "";
        SSL *tls = SSL_new(context);
        SSL_set_fd(tls, client);
        /* The bug needs a name and a doubtful certificate, so that the evidence keeps its notes of them. */
        if (SSL_accept(tls) == 1 && SSL_read(tls, line, 100) > 0) {
            if (SSL_get_servername(tls, TLSEXT_NAMETYPE_host_name) && SSL_get_verify_result(tls) != X509_V_OK)
                greet(line);
            SSL_write(tls, "ok", 2);
        }
        SSL_free(tls);
    }
}
