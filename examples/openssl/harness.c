/* Accepts one TLS connection, on which the client has sent the input. */
#include <openssl/ssl.h>
#include <stdint.h>
#include <stdlib.h>

static SSL_CTX *context;

static int choose_protocol(SSL *ssl, const uint8_t **chosen, uint8_t *length, const uint8_t *offered, unsigned size,
                           void *unused) {
    static const uint8_t ours[] = "\2h2\10http/1.1";
    int agreed = SSL_select_next_proto((uint8_t **)chosen, length, ours, sizeof ours - 1, offered, size);
    return agreed == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_ALERT_FATAL;
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    SSL *ssl = SSL_new(context);
    BIO *input = BIO_new_mem_buf(data, size);
    /* At the end of the input, the client has sent nothing more yet. */
    BIO_set_mem_eof_return(input, -1);
    SSL_set_bio(ssl, input, BIO_new(BIO_s_null()));
    SSL_accept(ssl);
    SSL_free(ssl);
    return 0;
}

int LLVMFuzzerInitialize(int *count, char ***words) {
    context = SSL_CTX_new(TLS_server_method());
    if (!context || !SSL_CTX_use_certificate_chain_file(context, "/srv/identity.pem") ||
        !SSL_CTX_use_PrivateKey_file(context, "/srv/identity.pem", SSL_FILETYPE_PEM))
        abort();
    SSL_CTX_set_alpn_select_cb(context, choose_protocol, NULL);
    return 0;
}
