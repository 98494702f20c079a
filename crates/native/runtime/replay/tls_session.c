/* Answers a server's questions about a handshake that was skipped, from the connection's notes. */
#include "tls.h"

/* These are OpenSSL's values. */
enum { SET_NAME_CALLBACK = 53, SET_NAME_ARGUMENT = 54, CALLBACK_OK = 0, CALLBACK_FATAL = 2 };
enum { HANDSHAKE_START = 0x10, HANDSHAKE_DONE = 0x20, SESSION_ID_BYTES = 32, MASTER_KEY_BYTES = 48 };
enum { CONTEXTS_MAX = 4096 };

typedef void progress_callback(const void *tls, int step, int result);

progress_callback *SSL_get_info_callback(const void *tls), *SSL_CTX_get_info_callback(void *context);
void *SSL_get_ciphers(const void *tls);
int SSL_version(const void *tls);
void *SSL_SESSION_new(void);
EXPORTED void *SSL_get_session(const void *tls);
int SSL_set_session(void *tls, void *session);
long SSL_get_verify_result(const void *tls);
int SSL_SESSION_up_ref(void *session), SSL_SESSION_set_protocol_version(void *session, int version);
int SSL_SESSION_set_cipher(void *session, const void *cipher), SSL_SESSION_set1_hostname(void *session, const char *name);
int SSL_SESSION_set1_id(void *session, const uint8_t *id, unsigned length);
int SSL_SESSION_set1_master_key(void *session, const uint8_t *key, size_t length);

typedef int name_callback(void *tls, int *alert, void *argument);
typedef int certificate_callback(void *tls, void *argument);
typedef int protocol_callback(void *tls, const uint8_t **chosen, uint8_t *length, const uint8_t *offer, unsigned size, void *argument);

/* OpenSSL has no way to ask a context for its callbacks. */
static struct callbacks {
    const void *context;
    name_callback *on_hello;
    void *hello_argument;
    chain_callback *on_chain;
    void *chain_argument;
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

EXPORTED void SSL_CTX_set_client_hello_cb(void *context, name_callback *callback, void *argument) {
    struct callbacks *callbacks = callbacks_of(context);
    callbacks->on_hello = callback, callbacks->hello_argument = argument;
    REAL(SSL_CTX_set_client_hello_cb)(context, callback, argument);
}

EXPORTED void SSL_CTX_set_cert_verify_callback(void *context, chain_callback *callback, void *argument) {
    struct callbacks *callbacks = callbacks_of(context);
    callbacks->on_chain = callback, callbacks->chain_argument = argument;
    REAL(SSL_CTX_set_cert_verify_callback)(context, callback, argument);
}

static void report_progress(const void *tls, int step) {
    progress_callback *callback = REAL(SSL_get_info_callback)(tls);
    if (!callback) callback = REAL(SSL_CTX_get_info_callback)(REAL(SSL_get_SSL_CTX)(tls));
    if (callback) callback(tls, step, 1);
}

/* OpenSSL makes these calls for every client, even one that names no server. The first and the last may want something
 * that the real client's hello had. So the replay goes on if they refuse, with a connection that may be half prepared. */
static bool is_welcome(void *tls, bool has_name) {
    const struct callbacks *server = callbacks_of(REAL(SSL_get_SSL_CTX)(tls));
    if (server->on_hello && server->on_hello(tls, &(int){0}, server->hello_argument) != 1) doubt_crashes();
    const struct callbacks *chosen = callbacks_of(REAL(SSL_get_SSL_CTX)(tls));
    if (chosen->on_name) server = chosen;
    if (server->on_name && server->on_name(tls, &(int){0}, server->name_argument) == CALLBACK_FATAL) return false;
    server = callbacks_of(REAL(SSL_get_SSL_CTX)(tls));
    if (!server->on_certificate || server->on_certificate(tls, server->certificate_argument) == 1) return true;
    doubt_crashes();
    return has_name;
}

/* OpenSSL's own functions take a session for granted. Setting one also sets the result of verification. */
static void attach_session(void *tls) {
    const long result = REAL(SSL_get_verify_result)(tls);
    REAL(SSL_set_session)(tls, SSL_get_session(tls));
    REAL(SSL_set_verify_result)(tls, result);
}

/* A note may be a liar's, so the replay ends if no real handshake could have led to it. */
void imitate_handshake(void *tls, struct virtual_socket *connection) {
    const struct bytes name = note_of(connection, CORDON_NOTE_SERVER_NAME);
    const struct bytes protocol = note_of(connection, CORDON_NOTE_PROTOCOL);
    if (name.length > NAME_BYTES_MAX || protocol.length > NAME_BYTES_MAX) give_up("imitate a TLS handshake");
    if (name.length) connection->tls.name = strndup((const char *)name.start, name.length);
    attach_session(tls);
    report_progress(tls, HANDSHAKE_START);
    if (!connection->dialled && !is_welcome(tls, name.length)) give_up("agree on a TLS server's name");
    if (protocol.length) {
        uint8_t offer[1 + NAME_BYTES_MAX] = {protocol.length};
        memcpy(offer + 1, protocol.start, protocol.length);
        const struct callbacks *server = callbacks_of(REAL(SSL_get_SSL_CTX)(tls));
        if (!server->on_protocol || server->on_protocol(tls, &(const uint8_t *){0}, &(uint8_t){0}, offer, 1 + protocol.length,
                                                        server->protocol_argument) != CALLBACK_OK)
            give_up("agree on a protocol over TLS");
    }
    const struct callbacks *chosen = callbacks_of(REAL(SSL_get_SSL_CTX)(tls));
    imitate_verification(tls, connection, chosen->on_chain, chosen->chain_argument);
    report_progress(tls, HANDSHAKE_DONE);
}

struct virtual_socket *established(const void *tls) {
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

/* A client may offer only the cipher that the server likes best. */
EXPORTED const void *SSL_get_current_cipher(const void *tls) {
    return established(tls) ? REAL(OPENSSL_sk_value)(REAL(SSL_get_ciphers)(tls), 0) : REAL(SSL_get_current_cipher)(tls);
}

static THREAD_LOCAL struct {
    const void *tls;
    const void *session;
} shown;

/* Each connection's session has an id and a key of its own, which are the same on every host. */
static void *new_session(const void *tls, const struct virtual_socket *connection) {
    uint8_t bytes[MASTER_KEY_BYTES];
    for (size_t at = 0; at < sizeof bytes; at++) bytes[at] = 'a' + (connection->peer_port >> at % 4 * 4) % 16;
    void *session = REAL(SSL_SESSION_new)();
    if (!session) give_up("make a TLS session");
    REAL(SSL_SESSION_set1_id)(session, bytes, SESSION_ID_BYTES);
    REAL(SSL_SESSION_set1_master_key)(session, bytes, sizeof bytes);
    REAL(SSL_SESSION_set_protocol_version)(session, REAL(SSL_version)(tls));
    REAL(SSL_SESSION_set1_hostname)(session, connection->tls.name);
    return session;
}

EXPORTED void *SSL_get_session(const void *tls) {
    struct virtual_socket *connection = established(tls);
    if (!connection) return REAL(SSL_get_session)(tls);
    if (!connection->tls.session) connection->tls.session = new_session(tls, connection);
    REAL(SSL_SESSION_set_cipher)(connection->tls.session, SSL_get_current_cipher(tls));
    shown.tls = tls, shown.session = connection->tls.session;
    return connection->tls.session;
}

EXPORTED void *SSL_get1_session(void *tls) {
    if (!established(tls)) return REAL(SSL_get1_session)(tls);
    void *session = SSL_get_session(tls);
    REAL(SSL_SESSION_up_ref)(session);
    return session;
}

EXPORTED void *SSL_SESSION_get0_peer(void *session) {
    return session == shown.session ? SSL_get0_peer_certificate(shown.tls) : REAL(SSL_SESSION_get0_peer)(session);
}

/* Only a real handshake gives these an answer. */
#define UNANSWERED(type, name, parameters, ...) \
    EXPORTED type name parameters {             \
        if (established(tls)) doubt_crashes();  \
        return REAL(name)(tls, __VA_ARGS__);    \
    }
UNANSWERED(size_t, SSL_get_finished, (const void *tls, void *bytes, size_t size), bytes, size)
UNANSWERED(size_t, SSL_get_peer_finished, (const void *tls, void *bytes, size_t size), bytes, size)
UNANSWERED(int, SSL_export_keying_material,
           (void *tls, void *bytes, size_t size, const char *label, size_t length, const void *salt, size_t salt_size, int is_salted),
           bytes, size, label, length, salt, salt_size, is_salted)
