/* Records what a replay must know of a connection besides its bytes: where it came from, and what TLS agreed on. */
#include <errno.h>
#include <netinet/in.h>
#include <string.h>

#include "../base/next.h"
#include "cordon_notes.h"
#include "recorder.h"

/* OpenSSL's headers need not be installed. */
const char *SSL_get_servername(const void *session, int type);
void SSL_get0_alpn_selected(const void *session, const void **name, unsigned *length);
long SSL_get_verify_result(const void *session);
void *SSL_get_session(const void *session);
void *SSL_SESSION_get0_peer(void *agreement);
int i2d_X509(const void *certificate, unsigned char **out);

static void record_note(int descriptor, enum cordon_note_kind kind, const void *bytes, size_t length) {
    if (!length || length > CORDON_NOTE_BYTES_MAX) return;
    struct cordon_note note = {CORDON_NOTE_MARK, kind, length};
    const struct iovec parts[] = {{&note, sizeof note}, {(void *)bytes, length}};
    /* Containment finds a request's input by its time. */
    const uint64_t input_ns = cordon_serving.recorded_ns;
    cordon_record(descriptor < 0 ? CORDON_RANDOM : RECORD_NOTE, descriptor, parts, sizeof note + length);
    cordon_serving.recorded_ns = input_ns;
}

static enum cordon_origin origin_of_ipv4(uint32_t address) {
    if (address >> 24 == IN_LOOPBACKNET) return address == INADDR_LOOPBACK ? CORDON_FROM_LOCALHOST : CORDON_FROM_LOOPBACK;
    return address >> 24 == 10 || address >> 20 == 0xac1 || address >> 16 == 0xc0a8 ? CORDON_FROM_PRIVATE : CORDON_FROM_PUBLIC;
}

static enum cordon_origin origin_of(const struct sockaddr_storage *peer) {
    if (peer->ss_family == AF_INET) return origin_of_ipv4(ntohl(((const struct sockaddr_in *)peer)->sin_addr.s_addr));
    const struct in6_addr *six = &((const struct sockaddr_in6 *)peer)->sin6_addr;
    if (peer->ss_family != AF_INET6 || IN6_IS_ADDR_LOOPBACK(six)) return CORDON_FROM_LOCALHOST;
    return IN6_IS_ADDR_V4MAPPED(six) ? origin_of_ipv4(ntohl(six->s6_addr32[3])) : CORDON_FROM_IPV6;
}

void cordon_record_origin(int descriptor) {
    const int saved_errno = errno;
    struct sockaddr_storage peer = {0};
    getpeername(descriptor, (struct sockaddr *)&peer, &(socklen_t){sizeof peer});
    const uint8_t origin = origin_of(&peer);
    errno = saved_errno;
    if (origin != CORDON_FROM_LOCALHOST) record_note(descriptor, CORDON_NOTE_ORIGIN, &origin, sizeof origin);
}

void cordon_record_sender(void) {
    const uint8_t origin = cordon_serving.sender_bytes ? origin_of(&cordon_serving.sender) : CORDON_FROM_LOCALHOST;
    if (origin != CORDON_FROM_LOCALHOST) record_note(-1, CORDON_NOTE_ORIGIN, &origin, sizeof origin);
}

void cordon_record_reset(int descriptor) { record_note(descriptor, CORDON_NOTE_RESET, &(uint8_t){0}, 1); }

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
    if (NEXT(SSL_get_verify_result)(session)) record_note(descriptor, CORDON_NOTE_UNVERIFIED, &(uint8_t){0}, 1);
}

void cordon_record_handshake(int descriptor, const void *session) {
    if (has_role(descriptor, ROLE_CLIENT)) record_hello(descriptor, session);
    void *agreement = NEXT(SSL_get_session)(session);
    const void *certificate = agreement ? NEXT(SSL_SESSION_get0_peer)(agreement) : NULL;
    if (certificate) record_certificate(descriptor, certificate);
}
