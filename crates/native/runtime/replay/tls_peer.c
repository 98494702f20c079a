/* The peer's certificate and its chain, after a handshake that was skipped. */
#include "tls.h"

/* These are OpenSSL's values. */
enum { ASKS_FOR_CERTIFICATE = 1, DEMANDS_CERTIFICATE = 3, IGNORE_DATES = 0x200000 };
/* A callback may count its calls, so a chain of unknown length is tried with each length up to this. */
enum { LINKS_MAX = 5 };

typedef int link_callback(int is_valid, void *verification);

int SSL_get_verify_mode(const void *tls), SSL_get_ex_data_X509_STORE_CTX_idx(void);
link_callback *SSL_get_verify_callback(const void *tls);
void *d2i_X509(void **reused, const uint8_t **bytes, long length);
void *X509_new(void), *SSL_get_certificate(const void *tls), *SSL_CTX_get_cert_store(const void *context);
int X509_up_ref(void *certificate), ERR_set_mark(void), ERR_pop_to_mark(void);
void *OPENSSL_sk_new_null(void), *OPENSSL_sk_shift(void *list);
int OPENSSL_sk_push(void *list, const void *item), OPENSSL_sk_num(const void *list);
void *X509_STORE_CTX_new(void);
int X509_STORE_CTX_init(void *verification, void *trusted, void *certificate, void *others);
int X509_STORE_CTX_set_ex_data(void *verification, int index, const void *data), X509_verify_cert(void *verification);
void X509_STORE_CTX_set_flags(void *verification, unsigned long flags);
void *X509_STORE_CTX_get0_param(const void *verification);
int X509_VERIFY_PARAM_clear_flags(void *parameters, unsigned long flags);
void X509_STORE_CTX_set_error(void *verification, int error), X509_STORE_CTX_set_error_depth(void *verification, int depth);
void X509_STORE_CTX_set_current_cert(void *verification, void *certificate);
int X509_STORE_CTX_set_default(void *verification, const char *purpose), X509_STORE_CTX_get_error(const void *verification);
void X509_STORE_CTX_set_verify_cb(void *verification, link_callback *on_link);

static bool is_demanded(const void *tls) {
    return (REAL(SSL_get_verify_mode)(tls) & DEMANDS_CERTIFICATE) == DEMANDS_CERTIFICATE;
}

/* A replay's date need not be that of the recording. */
static void *new_verification(const void *tls, void *certificate) {
    void *verification = REAL(X509_STORE_CTX_new)();
    void *trusted = REAL(SSL_CTX_get_cert_store)(REAL(SSL_get_SSL_CTX)(tls));
    if (!verification || !REAL(X509_STORE_CTX_init)(verification, trusted, certificate, NULL)) give_up("verify a certificate");
    REAL(X509_STORE_CTX_set_ex_data)(verification, REAL(SSL_get_ex_data_X509_STORE_CTX_idx)(), tls);
    REAL(X509_STORE_CTX_set_flags)(verification, IGNORE_DATES);
    return verification;
}

/* Only the peer's own certificate is recorded, so its chain is whole only if the build has all the others. */
static bool builds_whole_chain(void *verification) {
    REAL(ERR_set_mark)();
    const bool is_whole = REAL(X509_verify_cert)(verification) == 1;
    REAL(ERR_pop_to_mark)();
    REAL(X509_STORE_CTX_set_error)(verification, 0);
    return is_whole;
}

static void *stand_in_certificate(const void *tls) {
    void *own = REAL(SSL_get_certificate)(tls);
    return own ? own : REAL(X509_new)();
}

/* The verification that a callback is being shown, if it differs from the real one. That matters once the callback looks. */
static THREAD_LOCAL const void *unfaithful;

#define LOOKS_AT_CHAIN(type, name)                       \
    EXPORTED type name(const void *verification) {       \
        if (verification == unfaithful) doubt_crashes(); \
        return REAL(name)(verification);                 \
    }
LOOKS_AT_CHAIN(void *, X509_STORE_CTX_get_current_cert)
LOOKS_AT_CHAIN(void *, X509_STORE_CTX_get0_current_issuer)
LOOKS_AT_CHAIN(void *, X509_STORE_CTX_get0_cert)
LOOKS_AT_CHAIN(void *, X509_STORE_CTX_get0_chain)
LOOKS_AT_CHAIN(void *, X509_STORE_CTX_get1_chain)
LOOKS_AT_CHAIN(void *, X509_STORE_CTX_get0_untrusted)
LOOKS_AT_CHAIN(int, X509_STORE_CTX_get_num_untrusted)
LOOKS_AT_CHAIN(int, X509_STORE_CTX_get_error_depth)

/* A chain that is shorter than `links` repeats its last certificate. */
static void show_each_link(void *verification, link_callback *on_link, int links) {
    const void *chain = REAL(X509_STORE_CTX_get0_chain)(verification);
    const int known = REAL(OPENSSL_sk_num)(chain);
    if (known < 1) return doubt_crashes();
    for (int depth = (links > known ? links : known) - 1; depth >= 0; depth--) {
        REAL(X509_STORE_CTX_set_error_depth)(verification, depth);
        REAL(X509_STORE_CTX_set_current_cert)(verification, REAL(OPENSSL_sk_value)(chain, depth < known ? depth : known - 1));
        if (!on_link(1, verification)) doubt_crashes();
    }
}

/* This is what OpenSSL does for a client that offers only this certificate, so it leaves no doubt if the server accepts. */
static void verify_stranger(void *tls, void *certificate, chain_callback *on_chain, void *argument) {
    void *verification = new_verification(tls, certificate);
    link_callback *on_link = REAL(SSL_get_verify_callback)(tls);
    REAL(X509_STORE_CTX_set_default)(verification, "ssl_client");
    /* The note does not say why the real one failed. If nothing else is wrong, it may have been the date. */
    if (builds_whole_chain(new_verification(tls, certificate)))
        REAL(X509_VERIFY_PARAM_clear_flags)(REAL(X509_STORE_CTX_get0_param)(verification), IGNORE_DATES);
    if (on_link) REAL(X509_STORE_CTX_set_verify_cb)(verification, on_link);
    REAL(ERR_set_mark)();
    if ((on_chain ? on_chain(verification, argument) : REAL(X509_verify_cert)(verification)) <= 0) give_up("admit a client that TLS refuses");
    REAL(ERR_pop_to_mark)();
    REAL(SSL_set_verify_result)(tls, REAL(X509_STORE_CTX_get_error)(verification));
}

/* Where a certificate is missing, one replay skips the callbacks, and the others show them stand-ins. */
void imitate_verification(void *tls, struct virtual_socket *connection, chain_callback *on_chain, void *argument) {
    struct bytes note = note_of(connection, CORDON_NOTE_CERTIFICATE);
    if (!connection->dialled && !(REAL(SSL_get_verify_mode)(tls) & ASKS_FOR_CERTIFICATE)) return;
    void *recorded = note.length ? REAL(d2i_X509)(NULL, &note.start, (long)note.length) : NULL;
    link_callback *on_link = REAL(SSL_get_verify_callback)(tls);
    connection->tls.certificate = recorded;
    if (!on_link && !on_chain) return;
    if (recorded && !connection->dialled && note_of(connection, CORDON_NOTE_UNVERIFIED).length)
        return verify_stranger(tls, recorded, on_chain, argument);
    if (!recorded && !((connection->dialled || is_demanded(tls)) && doubt(on_link ? LINKS_MAX : 1))) return;
    void *certificate = recorded ? recorded : stand_in_certificate(tls);
    if (on_chain) {
        void *verification = new_verification(tls, certificate);
        if (!recorded) unfaithful = verification;
        if (on_chain(verification, argument) != 1) doubt_crashes();
    }
    if (on_link) {
        void *verification = new_verification(tls, certificate);
        const bool is_whole = builds_whole_chain(verification) && recorded;
        if (!is_whole) unfaithful = verification;
        show_each_link(verification, on_link, is_whole ? 0 : (int)doubt(LINKS_MAX));
    }
    unfaithful = NULL;
}

/* A server that demands a certificate may take one for granted, and so may a back end's client. So a fault that follows
 * a missing one counts only if it also comes with a stand-in. A crash does not count even then, because the server may
 * take for granted a field that the stand-in lacks. */
static void *certificate_of(const void *tls, const struct virtual_socket *connection) {
    const bool is_missing = !connection->tls.certificate && (is_demanded(tls) || connection->dialled);
    if (!is_missing || !may_refuse()) return connection->tls.certificate;
    doubt_crashes();
    return stand_in_certificate(tls);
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

static void *chain_of(const void *tls, const struct virtual_socket *connection) {
    if (connection->tls.certificate) {
        void *verification = new_verification(tls, connection->tls.certificate);
        if (!builds_whole_chain(verification)) doubt_crashes();
        return REAL(X509_STORE_CTX_get0_chain)(verification);
    }
    const void *stand_in = certificate_of(tls, connection);
    void *chain = stand_in ? REAL(OPENSSL_sk_new_null)() : NULL;
    if (chain) REAL(OPENSSL_sk_push)(chain, stand_in);
    return chain;
}

/* OpenSSL leaves a client's own certificate out of this list, but not a server's. */
EXPORTED void *SSL_get_peer_cert_chain(const void *tls) {
    const struct virtual_socket *connection = established(tls);
    if (!connection) return REAL(SSL_get_peer_cert_chain)(tls);
    void *chain = chain_of(tls, connection);
    if (connection->tls.certificate && !connection->dialled) REAL(OPENSSL_sk_shift)(chain);
    return chain;
}

EXPORTED void *SSL_get0_verified_chain(const void *tls) {
    const struct virtual_socket *connection = established(tls);
    return connection ? chain_of(tls, connection) : REAL(SSL_get0_verified_chain)(tls);
}
