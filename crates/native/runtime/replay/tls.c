/* A server's TLS library has a real handshake with the supervisor. This makes it accept the certificate that it is shown.
 *
 * A transcript has a peer's own certificate at most, without its key or its issuers. `sandbox/tls/identity.rs` in the crate
 * `cordon-replay` has the other side. The library is built without the headers of OpenSSL and GnuTLS. */
#include "replay.h"

#include <dlfcn.h>
#include <link.h>
#include <stdlib.h>

static const char PROOF[] = "cordon has no key", MARK[] = "cordon:";
enum standing { STRANGER = 'u', VERIFIED = 'v', STAND_IN = 's' };
static const long STAND_IN_SERIAL = 0x636f72646f6e;
/* A callback may count its calls, so a chain of unknown length is tried with each length up to this. */
enum { LINKS_MAX = 5 };

/* A plug-in that was loaded with RTLD_LOCAL keeps its libraries out of the loader's order. */
static void *find(const char *name) {
    static const char *const libraries[] = {"libssl.so.3", "libcrypto.so.3", "libgnutls.so.30"};
    void *found = dlsym(RTLD_NEXT, name);
    for (size_t at = 0; !found && at < COUNT(libraries); at++) {
        void *library = dlopen(libraries[at], RTLD_LAZY | RTLD_NOLOAD);
        if (library) found = dlsym(library, name);
    }
    return found;
}

#define REAL(name)                                                \
    ({                                                            \
        static __typeof__(&(name)) real;                          \
        if (!real && !(real = find(#name))) give_up("find " #name); \
        real;                                                     \
    })

static bool is_tls_library(void *code) {
    struct dl_find_object object;
    const char *path = _dl_find_object(code, &object) == 0 ? object.dlfo_link_map->l_name : "";
    return strstr(path, "/libssl.so") || strstr(path, "/libgnutls.so");
}

#define IS_INNER_CALL is_tls_library(__builtin_return_address(0))

static bool is_proof(const uint8_t *bytes, size_t size) { return size == strlen(PROOF) && memcmp(bytes, PROOF, size) == 0; }

static enum standing standing_in(const uint8_t *random) { return memcmp(random, MARK, strlen(MARK)) ? STRANGER : random[strlen(MARK)]; }

/* ---- OpenSSL */

enum { IGNORE_DATES = 0x200000 };

typedef int link_callback(int is_valid, void *verification);
typedef int chain_callback(void *verification, void *argument);

size_t SSL_get_client_random(const void *tls, uint8_t *bytes, size_t size), SSL_get_server_random(const void *tls, uint8_t *bytes, size_t size);
int SSL_is_server(const void *tls), SSL_get_ex_data_X509_STORE_CTX_idx(void);
void *X509_STORE_CTX_get_ex_data(const void *verification, int index);
link_callback *X509_STORE_CTX_get_verify_cb(const void *verification);
void X509_STORE_CTX_set_verify_cb(void *verification, link_callback *on_link);
void X509_STORE_CTX_set_flags(void *verification, unsigned long flags);
void X509_STORE_CTX_set_error(void *verification, int error), X509_STORE_CTX_set_error_depth(void *verification, int depth);
void X509_STORE_CTX_set_current_cert(void *verification, void *certificate);
void *OPENSSL_sk_value(const void *list, int index), *X509_get0_serialNumber(const void *certificate);
int OPENSSL_sk_num(const void *list), X509_check_issued(void *issuer, void *subject);
long ASN1_INTEGER_get(const void *number);

static int give_fixed_bytes(uint8_t *bytes, int size) { return fill_fixed(bytes, size), 1; }
static int agree(void) { return 1; }

/* OpenSSL's own generator stirs in addresses and the processor's clock, so each replay would have other keys. */
static void fix_random_bytes(void) {
    static const struct {
        void *seed, *bytes, *cleanup, *add, *pseudo_bytes, *status;
    } method = {agree, give_fixed_bytes, NULL, agree, give_fixed_bytes, agree};
    int (*set_method)(const void *method) = find("RAND_set_rand_method");
    if (set_method) set_method(&method);
}

EXPORTED void *SSL_CTX_new(const void *method) { return fix_random_bytes(), REAL(SSL_CTX_new)(method); }

EXPORTED int EVP_DigestVerify(void *digest, const uint8_t *signature, size_t size, const uint8_t *text, size_t text_size) {
    return is_proof(signature, size) && IS_INNER_CALL ? 1 : REAL(EVP_DigestVerify)(digest, signature, size, text, text_size);
}

/* The supervisor cannot renegotiate, so the session goes on as it is. A real peer might then have shown a certificate, so no
 * later crash counts, and the request is never clean. */
enum { TLS_1_3 = 0x304 };
int SSL_version(const void *tls);

#define SKIPS_RENEGOTIATION(name)                                      \
    EXPORTED int name(void *tls) {                                     \
        if (REAL(SSL_version)(tls) >= TLS_1_3) return REAL(name)(tls); \
        doubt_crashes(), tell(MESSAGE_NO_HANDSHAKE, 0, 0, -1);         \
        return 1;                                                      \
    }
SKIPS_RENEGOTIATION(SSL_renegotiate)
SKIPS_RENEGOTIATION(SSL_renegotiate_abbreviated)

static enum standing standing_of(const void *tls) {
    uint8_t random[sizeof MARK] = "";
    if (tls) (REAL(SSL_is_server)(tls) ? REAL(SSL_get_client_random) : REAL(SSL_get_server_random))(tls, random, sizeof random);
    return standing_in(random);
}

/* A program may verify certificates, and have no TLS. */
static enum standing standing_under(const void *verification) {
    if (!find("SSL_is_server")) return STRANGER;
    return standing_of(REAL(X509_STORE_CTX_get_ex_data)(verification, REAL(SSL_get_ex_data_X509_STORE_CTX_idx)()));
}

/* The verification that a callback is being shown, if it differs from the real one. That matters once the callback looks. */
static THREAD_LOCAL const void *unfaithful;
static THREAD_LOCAL link_callback *own_on_link;

#define LOOKS_AT_CHAIN(type, name)                                         \
    EXPORTED type name(const void *verification) {                         \
        if (verification == unfaithful && !IS_INNER_CALL) doubt_crashes(); \
        return REAL(name)(verification);                                   \
    }
LOOKS_AT_CHAIN(void *, X509_STORE_CTX_get_current_cert)
LOOKS_AT_CHAIN(void *, X509_STORE_CTX_get0_current_issuer)
LOOKS_AT_CHAIN(void *, X509_STORE_CTX_get0_cert)
LOOKS_AT_CHAIN(void *, X509_STORE_CTX_get0_chain)
LOOKS_AT_CHAIN(void *, X509_STORE_CTX_get1_chain)
LOOKS_AT_CHAIN(void *, X509_STORE_CTX_get0_untrusted)
LOOKS_AT_CHAIN(int, X509_STORE_CTX_get_num_untrusted)
LOOKS_AT_CHAIN(int, X509_STORE_CTX_get_error_depth)

/* The server's own callback hears of the links only while the chain has no flaw. */
static int overlook_flaws(int is_valid, void *verification) {
    if (!is_valid) unfaithful = verification;
    return unfaithful == verification || own_on_link(is_valid, verification);
}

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

/* OpenSSL's own callback is in its library, and so is the same for a chain of any length. */
static bool is_default(link_callback *on_link) {
    Dl_info object;
    return dladdr((void *)on_link, &object) && strstr(object.dli_fname, "/libcrypto.so");
}

/* For a stand-in, one replay skips the server's callback, and the others show it chains of each length. */
EXPORTED int X509_verify_cert(void *verification) {
    const enum standing standing = standing_under(verification);
    if (standing == STRANGER) return REAL(X509_verify_cert)(verification);
    const void *outer = unfaithful;
    link_callback *on_link = own_on_link = REAL(X509_STORE_CTX_get_verify_cb)(verification);
    /* A replay's date need not be that of the recording. */
    REAL(X509_STORE_CTX_set_flags)(verification, IGNORE_DATES);
    REAL(X509_STORE_CTX_set_verify_cb)(verification, overlook_flaws);
    const int result = REAL(X509_verify_cert)(verification);
    REAL(X509_STORE_CTX_set_verify_cb)(verification, on_link);
    if (unfaithful != verification) return result;
    REAL(X509_STORE_CTX_set_error)(verification, 0);
    const int links = is_default(on_link) ? 0 : (int)doubt(LINKS_MAX);
    if (links || standing == VERIFIED) show_each_link(verification, on_link, links);
    unfaithful = outer;
    return 1;
}

struct judge {
    chain_callback *on_chain;
    void *argument;
};

/* A server's own verification may need more than the transcript has, so the replay goes on whatever that says. */
static int judge_chain(void *verification, void *given) {
    const struct judge *judge = given;
    const enum standing standing = standing_under(verification);
    if (standing == STRANGER) return judge->on_chain(verification, judge->argument);
    if (standing == STAND_IN && !may_refuse()) return 1;
    if (standing == STAND_IN) unfaithful = verification;
    if (judge->on_chain(verification, judge->argument) != 1) doubt_crashes();
    REAL(X509_STORE_CTX_set_error)(verification, 0);
    unfaithful = NULL;
    return 1;
}

EXPORTED void SSL_CTX_set_cert_verify_callback(void *context, chain_callback *on_chain, void *argument) {
    struct judge *judge = on_chain ? malloc(sizeof *judge) : NULL;
    if (judge) *judge = (struct judge){on_chain, argument};
    REAL(SSL_CTX_set_cert_verify_callback)(context, judge ? judge_chain : on_chain, judge ? judge : argument);
}

/* The server may take for granted a field that all its peers' certificates have, and that the stand-in lacks. */
#define LOOKS_AT_CERTIFICATE(name)                                                                                        \
    EXPORTED void *name(const void *holder) {                                                                             \
        void *certificate = REAL(name)(holder);                                                                           \
        const long serial = certificate ? REAL(ASN1_INTEGER_get)(REAL(X509_get0_serialNumber)(certificate)) : 0;          \
        if (serial == STAND_IN_SERIAL && !IS_INNER_CALL) doubt_crashes();                                                 \
        return certificate;                                                                                               \
    }
LOOKS_AT_CERTIFICATE(SSL_get0_peer_certificate)
LOOKS_AT_CERTIFICATE(SSL_get1_peer_certificate)
LOOKS_AT_CERTIFICATE(SSL_SESSION_get0_peer)

void *SSL_get0_verified_chain(const void *tls);

static void doubt_unless_whole(const void *tls) {
    const enum standing standing = standing_of(tls);
    const void *chain = standing == VERIFIED ? REAL(SSL_get0_verified_chain)(tls) : NULL;
    void *last = chain ? REAL(OPENSSL_sk_value)(chain, REAL(OPENSSL_sk_num)(chain) - 1) : NULL;
    if (standing == STAND_IN || (last && REAL(X509_check_issued)(last, last))) doubt_crashes();
}

#define LOOKS_AT_ISSUERS(name)                        \
    EXPORTED void *name(const void *tls) {            \
        if (!IS_INNER_CALL) doubt_unless_whole(tls);  \
        return REAL(name)(tls);                       \
    }
LOOKS_AT_ISSUERS(SSL_get_peer_cert_chain)
LOOKS_AT_ISSUERS(SSL_get0_verified_chain)

/* ---- GnuTLS */

enum { SIGNER_NOT_FOUND = 1 << 6 };

struct datum {
    const uint8_t *bytes;
    unsigned size;
};

void gnutls_session_get_random(void *session, struct datum *of_client, struct datum *of_server);

EXPORTED int gnutls_pubkey_verify_data2(void *key, int algorithm, unsigned flags, const struct datum *text, const struct datum *signature) {
    return is_proof(signature->bytes, signature->size) && IS_INNER_CALL ? 0 : REAL(gnutls_pubkey_verify_data2)(key, algorithm, flags, text, signature);
}

static enum standing standing_of_session(void *session) {
    struct datum of_client, of_server;
    REAL(gnutls_session_get_random)(session, &of_client, &of_server);
    return standing_in(of_client.bytes) == STRANGER ? standing_in(of_server.bytes) : standing_in(of_client.bytes);
}

/* What GnuTLS last found wrong with a chain that was then let through. */
static THREAD_LOCAL unsigned overlooked;

#define VERIFIES(name, parameters, ...)                                        \
    EXPORTED int name parameters {                                             \
        const int result = REAL(name)(session, __VA_ARGS__);                   \
        if (result || standing_of_session(session) == STRANGER) return result; \
        overlooked |= *flaws;                                                  \
        return *flaws = 0, 0;                                                  \
    }
VERIFIES(gnutls_certificate_verify_peers, (void *session, void *purposes, unsigned count, unsigned *flaws), purposes, count, flaws)
VERIFIES(gnutls_certificate_verify_peers2, (void *session, unsigned *flaws), flaws)
VERIFIES(gnutls_certificate_verify_peers3, (void *session, const char *host, unsigned *flaws), host, flaws)

/* This gives the whole chain, so it casts doubt if that lacks an issuer. */
EXPORTED const void *gnutls_certificate_get_peers(void *session, unsigned *count) {
    const void *chain = REAL(gnutls_certificate_get_peers)(session, count);
    const enum standing standing = chain && !IS_INNER_CALL ? standing_of_session(session) : STRANGER;
    overlooked = 0;
    if (standing == VERIFIED) gnutls_certificate_verify_peers2(session, &(unsigned){0});
    if (standing == STAND_IN || overlooked & SIGNER_NOT_FOUND) doubt_crashes();
    return chain;
}
