/* Records what a replay must know of a connection besides its bytes: where it came from, and what TLS agreed on. */
#include <errno.h>
#include <netinet/in.h>
#include <string.h>

#include "cordon_notes.h"
#include "next.h"
#include "recorder.h"

/* OpenSSL's headers need not be installed. */
const char *SSL_get_servername(const void *session, int type);
void SSL_get0_alpn_selected(const void *session, const void **name, unsigned *length);
void *SSL_get_session(const void *session);
void *SSL_SESSION_get0_peer(void *agreement);
int i2d_X509(const void *certificate, unsigned char **out);

static void record_note(int descriptor, enum cordon_note_kind kind, const void *bytes, size_t length) {
    if (!length || length > CORDON_NOTE_BYTES_MAX) return;
    struct cordon_note note = {CORDON_NOTE_MARK, kind, length};
    const struct iovec parts[] = {{&note, sizeof note}, {(void *)bytes, length}};
    cordon_record(RECORD_NOTE, descriptor, parts, sizeof note + length);
}

static enum cordon_origin origin_of_ipv4(uint32_t address) {
    if (address >> 24 == IN_LOOPBACKNET) return address == INADDR_LOOPBACK ? CORDON_FROM_LOCALHOST : CORDON_FROM_LOOPBACK;
    return address >> 24 == 10 || address >> 20 == 0xac1 || address >> 16 == 0xc0a8 ? CORDON_FROM_PRIVATE : CORDON_FROM_PUBLIC;
}

static enum cordon_origin origin_of(int descriptor) {
    union {
        struct sockaddr any;
        struct sockaddr_in four;
        struct sockaddr_in6 six;
    } peer = {0};
    if (getpeername(descriptor, &peer.any, &(socklen_t){sizeof peer})) return CORDON_FROM_LOCALHOST;
    if (peer.any.sa_family == AF_INET) return origin_of_ipv4(ntohl(peer.four.sin_addr.s_addr));
    const struct in6_addr *six = &peer.six.sin6_addr;
    if (peer.any.sa_family != AF_INET6 || IN6_IS_ADDR_LOOPBACK(six)) return CORDON_FROM_LOCALHOST;
    return IN6_IS_ADDR_V4MAPPED(six) ? origin_of_ipv4(ntohl(six->s6_addr32[3])) : CORDON_FROM_IPV6;
}

void cordon_record_origin(int descriptor) {
    const int saved_errno = errno;
    const uint8_t origin = origin_of(descriptor);
    errno = saved_errno;
    if (origin != CORDON_FROM_LOCALHOST) record_note(descriptor, CORDON_NOTE_ORIGIN, &origin, sizeof origin);
}

/* It is apart, so that only a server with such clients needs the stack. */
static __attribute__((noinline)) void record_certificate(int descriptor, const void *certificate) {
    unsigned char bytes[CORDON_NOTE_BYTES_MAX];
    const int length = NEXT(i2d_X509)(certificate, NULL);
    if (length > 0 && length <= CORDON_NOTE_BYTES_MAX && NEXT(i2d_X509)(certificate, &(unsigned char *){bytes}) == length)
        record_note(descriptor, CORDON_NOTE_CERTIFICATE, bytes, length);
}

static void record_hello(int descriptor, const void *session) {
    cordon_record_origin(descriptor);
    const char *name = NEXT(SSL_get_servername)(session, 0);
    if (name) record_note(descriptor, CORDON_NOTE_SERVER_NAME, name, strlen(name));
    const void *protocol = NULL;
    unsigned length = 0;
    NEXT(SSL_get0_alpn_selected)(session, &protocol, &length);
    record_note(descriptor, CORDON_NOTE_PROTOCOL, protocol, length);
}

void cordon_record_handshake(int descriptor, const void *session) {
    if (has_role(descriptor, ROLE_CLIENT)) record_hello(descriptor, session);
    void *agreement = NEXT(SSL_get_session)(session);
    const void *certificate = agreement ? NEXT(SSL_SESSION_get0_peer)(agreement) : NULL;
    if (certificate) record_certificate(descriptor, certificate);
}
