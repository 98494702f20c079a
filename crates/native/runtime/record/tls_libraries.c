#include "tls_libraries.h"

#include <string.h>

#include "../base/next.h"

/* ---- OpenSSL */

enum { TLS_1_3 = 0x304 };

int SSL_get_fd(const void *session), SSL_version(const void *session);
size_t SSL_get_client_random(const void *session, void *bytes, size_t size), SSL_get_server_random(const void *session, void *bytes, size_t size);
char *SSL_get_servername(const void *session, int type);
void SSL_get0_alpn_selected(const void *session, void **name, unsigned *length);
long SSL_get_verify_result(const void *session);
void *SSL_get_session(const void *session), *SSL_SESSION_get0_peer(void *agreement);
int i2d_X509(const void *certificate, unsigned char **out);

static int openssl_descriptor(void *session) { return NEXT(SSL_get_fd)(session); }

static struct tls_randoms openssl_randoms(void *session) {
    struct tls_randoms randoms = {0};
    NEXT(SSL_get_client_random)(session, &randoms.of[0], sizeof *randoms.of);
    NEXT(SSL_get_server_random)(session, &randoms.of[1], sizeof *randoms.of);
    return randoms;
}

static void openssl_describe(void *session, struct tls_terms *terms) {
    char *name = NEXT(SSL_get_servername)(session, 0);
    terms->name = (struct iovec){name, name ? strlen(name) : 0};
    unsigned protocol_bytes = 0;
    NEXT(SSL_get0_alpn_selected)(session, &terms->protocol.iov_base, &protocol_bytes);
    terms->protocol.iov_len = protocol_bytes;
    terms->is_unverified = NEXT(SSL_get_verify_result)(session);
    terms->is_older_version = NEXT(SSL_version)(session) < TLS_1_3;
    void *agreement = NEXT(SSL_get_session)(session);
    const void *certificate = agreement ? NEXT(SSL_SESSION_get0_peer)(agreement) : NULL;
    const int bytes = certificate ? NEXT(i2d_X509)(certificate, NULL) : 0;
    const bool is_kept = bytes > 0 && bytes <= CORDON_NOTE_BYTES_MAX && NEXT(i2d_X509)(certificate, &(unsigned char *){terms->certificate_room}) == bytes;
    terms->certificate = (struct iovec){terms->certificate_room, is_kept ? bytes : 0};
}

const struct tls_library cordon_openssl = {openssl_descriptor, openssl_randoms, openssl_describe};

/* ---- GnuTLS */

enum { GNUTLS_TLS1_3 = 5 };

struct datum {
    void *bytes;
    unsigned size;
};

void gnutls_session_get_random(void *session, struct datum *of_client, struct datum *of_server);
int gnutls_server_name_get(void *session, void *name, size_t *size, unsigned *type, unsigned index);
int gnutls_alpn_get_selected_protocol(void *session, struct datum *protocol), gnutls_protocol_get_version(void *session);
const struct datum *gnutls_certificate_get_peers(void *session, unsigned *count);
int gnutls_certificate_verify_peers2(void *session, unsigned *flaws);

/* A session's transport is a pointer, which may or may not hold a descriptor. */
static int gnutls_descriptor(void *session) { return (void)session, -1; }

static struct tls_randoms gnutls_randoms(void *session) {
    struct datum given[2];
    struct tls_randoms randoms;
    NEXT(gnutls_session_get_random)(session, &given[0], &given[1]);
    for (int side = 0; side < 2; side++) memcpy(&randoms.of[side], given[side].bytes, sizeof *randoms.of);
    return randoms;
}

static void gnutls_describe(void *session, struct tls_terms *terms) {
    size_t name_bytes = sizeof terms->name_room;
    const bool has_name = NEXT(gnutls_server_name_get)(session, terms->name_room, &name_bytes, &(unsigned){0}, 0) == 0;
    terms->name = (struct iovec){terms->name_room, has_name ? name_bytes : 0};
    struct datum protocol = {0};
    NEXT(gnutls_alpn_get_selected_protocol)(session, &protocol);
    terms->protocol = (struct iovec){protocol.bytes, protocol.size};
    terms->is_older_version = NEXT(gnutls_protocol_get_version)(session) < GNUTLS_TLS1_3;
    unsigned count = 0, flaws = 0;
    const struct datum *chain = NEXT(gnutls_certificate_get_peers)(session, &count);
    terms->certificate = chain && count ? (struct iovec){chain->bytes, chain->size} : (struct iovec){0};
    terms->is_unverified = chain && count && (NEXT(gnutls_certificate_verify_peers2)(session, &flaws) || flaws);
}

const struct tls_library cordon_gnutls = {gnutls_descriptor, gnutls_randoms, gnutls_describe};
