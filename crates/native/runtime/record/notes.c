/* Records what a replay must know of a connection besides its bytes: where it came from, and what TLS agreed on. */
#include <errno.h>
#include <netinet/in.h>
#include <string.h>

#include "cordon_notes.h"
#include "recorder.h"
#include "tls_libraries.h"

void cordon_record_aside(uint8_t kind, int descriptor, const struct iovec *parts, size_t length) {
    const uint64_t input_ns = cordon_serving.recorded_ns;
    cordon_record(kind, descriptor, parts, length);
    cordon_serving.recorded_ns = input_ns;
}

static void record_note(int descriptor, enum cordon_note_kind kind, const void *bytes, size_t length) {
    if (!length || length > CORDON_NOTE_BYTES_MAX) return;
    struct cordon_note note = {CORDON_NOTE_MARK, kind, length};
    const struct iovec parts[] = {{&note, sizeof note}, {(void *)bytes, length}};
    cordon_record_aside(descriptor < 0 ? CORDON_RANDOM : RECORD_NOTE, descriptor, parts, sizeof note + length);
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

void cordon_record_flag(int descriptor, uint8_t kind) { record_note(descriptor, kind, &(uint8_t){0}, 1); }

/* It is apart, so that only a server with TLS needs the stack. */
__attribute__((noinline)) void cordon_record_terms(int descriptor, const struct tls_library *library, void *session) {
    struct descriptor *entry = cordon_descriptor(descriptor);
    struct tls_terms terms;
    library->describe(session, &terms);
    const bool is_client = entry->role == ROLE_CLIENT;
    uint8_t zero = 0;
    const struct {
        uint8_t kind;
        struct iovec contents;
    } notes[] = {
        {CORDON_NOTE_SERVER_NAME, {terms.name.iov_base, is_client ? terms.name.iov_len : 0}},
        {CORDON_NOTE_PROTOCOL, terms.protocol},
        {CORDON_NOTE_VERSION, {&zero, terms.is_older_version}},
        {CORDON_NOTE_UNVERIFIED, {&zero, is_client && terms.is_unverified}},
        {CORDON_NOTE_CERTIFICATE, terms.certificate},
    };
    enum { NOTES = sizeof notes / sizeof *notes };
    struct cordon_note headers[NOTES];
    struct iovec parts[1 + 2 * NOTES] = {{&entry->hello.time_ns, sizeof entry->hello.time_ns}}, *part = parts + 1;
    size_t length = parts->iov_len;
    for (size_t at = 0; at < NOTES; at++) {
        const size_t bytes = notes[at].contents.iov_len;
        if (!bytes || bytes > CORDON_NOTE_BYTES_MAX) continue;
        headers[at] = (struct cordon_note){CORDON_NOTE_MARK, notes[at].kind, bytes};
        *part++ = (struct iovec){&headers[at], sizeof *headers}, *part++ = notes[at].contents;
        length += sizeof *headers + bytes;
    }
    cordon_record_aside(RECORD_TERMS, descriptor, parts, length);
}
