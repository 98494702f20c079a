/* Answers a server's questions about a handshake that was skipped, from the connection's notes. */
#include "tls.h"

/* These are OpenSSL's values. */
enum { SET_NAME_CALLBACK = 53, SET_NAME_ARGUMENT = 54, DEMANDS_CERTIFICATE = 3, CALLBACK_OK = 0, CALLBACK_FATAL = 2 };
enum { CONTEXTS_MAX = 4096, NAME_BYTES_MAX = 255 };

void *SSL_get_SSL_CTX(const void *tls);
int SSL_get_verify_mode(const void *tls);
void *SSL_get_ciphers(const void *tls);
void *SSL_SESSION_new(void);
int SSL_SESSION_set_cipher(void *session, const void *cipher);
void *d2i_X509(void **reused, const uint8_t **bytes, long length);
void *X509_new(void), *SSL_get_certificate(const void *tls);
int X509_up_ref(void *certificate);
void *OPENSSL_sk_new_null(void);
int OPENSSL_sk_push(void *list, const void *item);
void *OPENSSL_sk_value(const void *list, int index);

typedef int name_callback(void *tls, int *alert, void *argument);
typedef int certificate_callback(void *tls, void *argument);
typedef int protocol_callback(void *tls, const uint8_t **chosen, uint8_t *length, const uint8_t *offer, unsigned size, void *argument);

/* OpenSSL has no way to ask a context for its callbacks. */
static struct callbacks {
    const void *context;
    certificate_callback *on_certificate;
    void *certificate_argument;
    name_callback *on_name;
    void *name_argument;
    protocol_callback *on_protocol;
    void *protocol_argument;
} contexts[CONTEXTS_MAX];

static struct callbacks *callbacks_of(const void *context) {
    for (struct callbacks *entry = contexts; entry < contexts + CONTEXTS_MAX; entry++)
        if (!entry->context || entry->context == context) return entry->context = context, entry;
    give_up("remember a TLS context");
}

/* A new context may have the address of one that was freed. */
EXPORTED void *SSL_CTX_new(const void *method) {
    void *context = REAL(SSL_CTX_new)(method);
    if (context) *callbacks_of(context) = (struct callbacks){.context = context};
    return context;
}

EXPORTED long SSL_CTX_callback_ctrl(void *context, int command, name_callback *callback) {
    if (command == SET_NAME_CALLBACK) callbacks_of(context)->on_name = callback;
    return REAL(SSL_CTX_callback_ctrl)(context, command, callback);
}

EXPORTED long SSL_CTX_ctrl(void *context, int command, long number, void *argument) {
    if (command == SET_NAME_ARGUMENT) callbacks_of(context)->name_argument = argument;
    return REAL(SSL_CTX_ctrl)(context, command, number, argument);
}

EXPORTED void SSL_CTX_set_alpn_select_cb(void *context, protocol_callback *callback, void *argument) {
    struct callbacks *callbacks = callbacks_of(context);
    callbacks->on_protocol = callback, callbacks->protocol_argument = argument;
    REAL(SSL_CTX_set_alpn_select_cb)(context, callback, argument);
}

EXPORTED void SSL_CTX_set_cert_cb(void *context, certificate_callback *callback, void *argument) {
    struct callbacks *callbacks = callbacks_of(context);
    callbacks->on_certificate = callback, callbacks->certificate_argument = argument;
    REAL(SSL_CTX_set_cert_cb)(context, callback, argument);
}

/* OpenSSL makes these calls for every client, even one that names no server. The last may look for the name in the
 * client's hello, which a replay lacks, so its refusal counts only if there is no name. For the same reason, the
 * callback for the hello itself is not called. */
static bool is_welcome(void *tls, bool has_name) {
    const struct callbacks *server = callbacks_of(REAL(SSL_get_SSL_CTX)(tls));
    const struct callbacks *chosen = callbacks_of(REAL(SSL_get_SSL_CTX)(tls));
    if (chosen->on_name) server = chosen;
    if (server->on_name && server->on_name(tls, &(int){0}, server->name_argument) == CALLBACK_FATAL) return false;
    server = callbacks_of(REAL(SSL_get_SSL_CTX)(tls));
    return !server->on_certificate || server->on_certificate(tls, server->certificate_argument) == 1 || has_name;
}

/* A note may be a liar's, so the replay ends if no real handshake could have led to it. */
void imitate_handshake(void *tls, struct virtual_socket *connection) {
    const struct bytes name = note_of(connection, CORDON_NOTE_SERVER_NAME);
    const struct bytes protocol = note_of(connection, CORDON_NOTE_PROTOCOL);
    struct bytes certificate = note_of(connection, CORDON_NOTE_CERTIFICATE);
    if (name.length > NAME_BYTES_MAX || protocol.length > NAME_BYTES_MAX) give_up("imitate a TLS handshake");
    if (name.length) connection->tls.name = strndup((const char *)name.start, name.length);
    if (!connection->dialled && !is_welcome(tls, name.length)) give_up("agree on a TLS server's name");
    if (protocol.length) {
        uint8_t offer[1 + NAME_BYTES_MAX] = {protocol.length};
        memcpy(offer + 1, protocol.start, protocol.length);
        const struct callbacks *server = callbacks_of(REAL(SSL_get_SSL_CTX)(tls));
        if (!server->on_protocol || server->on_protocol(tls, &(const uint8_t *){0}, &(uint8_t){0}, offer, 1 + protocol.length,
                                                        server->protocol_argument) != CALLBACK_OK)
            give_up("agree on a protocol over TLS");
    }
    if (certificate.length && REAL(SSL_get_verify_mode)(tls))
        connection->tls.certificate = REAL(d2i_X509)(NULL, &certificate.start, (long)certificate.length);
}

static struct virtual_socket *established(const void *tls) {
    struct virtual_socket *connection = tls ? skipped(tls) : NULL;
    return connection && connection->handshaken ? connection : NULL;
}

EXPORTED const char *SSL_get_servername(const void *tls, int type) {
    const struct virtual_socket *connection = established(tls);
    return connection && !type ? connection->tls.name : REAL(SSL_get_servername)(tls, type);
}

EXPORTED void SSL_get0_alpn_selected(const void *tls, const uint8_t **name, unsigned *length) {
    const struct virtual_socket *connection = established(tls);
    REAL(SSL_get0_alpn_selected)(tls, name, length);
    if (!connection) return;
    const struct bytes protocol = note_of(connection, CORDON_NOTE_PROTOCOL);
    *name = protocol.start, *length = protocol.length;
}

/* A server that demands a certificate may take one for granted, and so may a back end's client. So a fault
 * that follows a missing one counts only if it also comes with a stand-in. */
static void *certificate_of(const void *tls, const struct virtual_socket *connection) {
    const bool is_demanded = (REAL(SSL_get_verify_mode)(tls) & DEMANDS_CERTIFICATE) == DEMANDS_CERTIFICATE;
    const bool is_missing = !connection->tls.certificate && (is_demanded || connection->dialled);
    if (!is_missing || !may_refuse()) return connection->tls.certificate;
    void *own = REAL(SSL_get_certificate)(tls);
    return own ? own : REAL(X509_new)();
}

EXPORTED void *SSL_get0_peer_certificate(const void *tls) {
    const struct virtual_socket *connection = established(tls);
    return connection ? certificate_of(tls, connection) : REAL(SSL_get0_peer_certificate)(tls);
}

EXPORTED void *SSL_get1_peer_certificate(const void *tls) {
    void *certificate = SSL_get0_peer_certificate(tls);
    if (certificate) REAL(X509_up_ref)(certificate);
    return certificate;
}

/* The client's certificate stands for its whole chain. */
static void *chain_of(const void *tls, const struct virtual_socket *connection) {
    const void *certificate = certificate_of(tls, connection);
    void *chain = certificate ? REAL(OPENSSL_sk_new_null)() : NULL;
    if (chain) REAL(OPENSSL_sk_push)(chain, certificate);
    return chain;
}

EXPORTED void *SSL_get_peer_cert_chain(const void *tls) {
    const struct virtual_socket *connection = established(tls);
    return connection ? chain_of(tls, connection) : REAL(SSL_get_peer_cert_chain)(tls);
}

EXPORTED void *SSL_get0_verified_chain(const void *tls) {
    const struct virtual_socket *connection = established(tls);
    return connection ? chain_of(tls, connection) : REAL(SSL_get0_verified_chain)(tls);
}

/* A client may offer only the cipher that the server likes best. */
EXPORTED const void *SSL_get_current_cipher(const void *tls) {
    return established(tls) ? REAL(OPENSSL_sk_value)(REAL(SSL_get_ciphers)(tls), 0) : REAL(SSL_get_current_cipher)(tls);
}

static THREAD_LOCAL struct {
    const void *tls;
    const void *session;
} shown;

EXPORTED void *SSL_get_session(const void *tls) {
    struct virtual_socket *connection = established(tls);
    if (!connection) return REAL(SSL_get_session)(tls);
    if (!connection->tls.session) connection->tls.session = REAL(SSL_SESSION_new)();
    REAL(SSL_SESSION_set_cipher)(connection->tls.session, SSL_get_current_cipher(tls));
    shown.tls = tls, shown.session = connection->tls.session;
    return connection->tls.session;
}

EXPORTED void *SSL_SESSION_get0_peer(void *session) {
    return session == shown.session ? SSL_get0_peer_certificate(shown.tls) : REAL(SSL_SESSION_get0_peer)(session);
}
