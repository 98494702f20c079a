/* Wrappers that record what a TLS library decrypts, whichever way its bytes reach it.
 *
 * A connection is recorded as it arrives until its handshake is over, so a fault in a handshake has its input. A record
 * then says where the handshake began, and a transcript has a second opening in its place. */
#include <errno.h>
#include <string.h>

#include "../base/next.h"
#include "cordon_notes.h"
#include "recorder.h"
#include "tls_libraries.h"

__thread struct tls_call cordon_tls_call;

/* These are the numbers of RFC 8446. */
enum { HANDSHAKE = 0x16, MAJOR_VERSION = 3, TYPE_OFFSET = 5, CLIENT_HELLO = 1, SERVER_HELLO = 2, RANDOM_OFFSET = 11 };
enum { HINT_BITS = 12 };

/* The descriptor that last had a session or a hello with each hash. Its entry says whether it still has. */
static int hints[1 << HINT_BITS];

static int *hint_for(uint64_t key) { return &hints[key * 0x9e3779b97f4a7c15 >> (64 - HINT_BITS)]; }

void cordon_watch_for_hello(int descriptor, struct descriptor *entry, const struct iovec *parts, size_t length) {
    struct hello *hello = &entry->hello;
    if (hello->is_certain || !parts->iov_len) return;
    if (!hello->taken && *(const uint8_t *)parts->iov_base != HANDSHAKE) return;
    if (!hello->taken) hello->candidate_ns = cordon_serving.recorded_ns;
    size_t bytes = sizeof hello->start - hello->taken;
    if (bytes > length) bytes = length;
    if (bytes > parts->iov_len) bytes = parts->iov_len;
    memcpy(hello->start + hello->taken, parts->iov_base, bytes);
    hello->taken = (hello->taken + bytes) % sizeof hello->start;
    const uint8_t type = entry->role == ROLE_CLIENT ? CLIENT_HELLO : SERVER_HELLO;
    if (hello->taken || hello->start[1] != MAJOR_VERSION || hello->start[TYPE_OFFSET] != type) return;
    /* A client may put the likeness of a hello into its plain text, but cannot make the library read that. */
    if (hello->time_ns && !cordon_tls_call.is_under_way) return;
    hello->time_ns = hello->candidate_ns, hello->is_certain = cordon_tls_call.is_under_way;
    memcpy(&hello->random, hello->start + RANDOM_OFFSET, sizeof hello->random);
    __atomic_store_n(hint_for(hello->random), descriptor, __ATOMIC_RELAXED);
}

int cordon_descriptor_of_session(const void *session) {
    const int descriptor = __atomic_load_n(hint_for((uintptr_t)session), __ATOMIC_RELAXED);
    const struct descriptor *entry = cordon_descriptor(descriptor);
    return is_connection(entry) && entry->session == session ? descriptor : -1;
}

static bool has_hello(int descriptor, struct tls_randoms randoms) {
    const struct descriptor *entry = cordon_descriptor(descriptor);
    return is_connection(entry) && entry->hello.time_ns && entry->hello.random == randoms.of[entry->role != ROLE_CLIENT];
}

/* A session with memory BIOs reads nothing itself, so only the random bytes of its hello say whose it is. */
static int find_source(const struct tls_library *library, void *session, int read) {
    const struct tls_randoms randoms = library->randoms(session);
    const int candidates[] = {read, cordon_serving.descriptor, *hint_for(randoms.of[0]), *hint_for(randoms.of[1])};
    for (size_t at = 0; at < sizeof candidates / sizeof *candidates; at++)
        if (has_hello(candidates[at], randoms)) return candidates[at];
    return read;
}

/* The session has just finished its handshake, or has decrypted something, in a call that read this descriptor first. */
static int source_of(const struct tls_library *library, void *session, int read, bool is_new) {
    int descriptor = library->descriptor(session);
    if (descriptor >= 0) return descriptor;
    descriptor = is_new ? -1 : cordon_descriptor_of_session(session);
    if (descriptor >= 0 && (read < 0 || read == descriptor)) return descriptor;
    descriptor = find_source(library, session, read);
    struct descriptor *entry = cordon_descriptor(descriptor);
    if (entry) entry->session = session, __atomic_store_n(hint_for((uintptr_t)session), descriptor, __ATOMIC_RELAXED);
    return descriptor;
}

/* Returns null unless the session is that of a connection. */
static struct descriptor *begin_plaintext(const struct tls_library *library, void *session, int descriptor) {
    struct descriptor *entry = cordon_descriptor(descriptor);
    if (!is_connection(entry) || entry->tls) return is_connection(entry) ? entry : NULL;
    entry->tls = true;
    /* Its kind is that of its plain text. */
    entry->input_bytes = 0;
    cordon_record_terms(descriptor, library, session);
    return entry;
}

static void begin_call(void) { cordon_tls_call = (struct tls_call){.is_under_way = true, .descriptor = -1}; }

static struct tls_call end_call(void) {
    const struct tls_call call = cordon_tls_call;
    cordon_tls_call = (struct tls_call){.descriptor = -1};
    return call.is_under_way ? call : cordon_tls_call;
}

static void end_handshake(const struct tls_library *library, void *session, bool is_finished) {
    const int saved_errno = errno, read = end_call().descriptor;
    if (is_finished) begin_plaintext(library, session, source_of(library, session, read, true));
    errno = saved_errno;
}

/* Returns whether the plain text is that of a dropped connection. The library may hold more of that. Reading it all
 * leaves the library in the state that it has after a reset, so that it tells the program so. */
static bool end_read(const struct tls_library *library, void *session, struct iovec text, uint8_t kind) {
    const struct tls_call call = end_call();
    /* The library may have read the end of the stream before it had handed over all that came earlier. */
    if (!text.iov_len && call.end_note) cordon_note_end(call.descriptor, call.end_note);
    if (!text.iov_len) return false;
    const int descriptor = source_of(library, session, call.descriptor, false);
    const struct descriptor *entry = begin_plaintext(library, session, descriptor);
    if (!entry || entry->dropped) return entry;
    cordon_serve(descriptor, entry);
    cordon_serving.has_peeked = kind == RECORD_PEEKED;
    cordon_record(kind, descriptor, &text, text.iov_len);
    return false;
}

static int read_plainly(__typeof__(SSL_read) *reader, uint8_t kind, void *session, void *buffer, int capacity) {
    for (;; reader = NEXT(SSL_read)) {
        begin_call();
        const int result = reader(session, buffer, capacity);
        if (!end_read(&cordon_openssl, session, (struct iovec){buffer, result > 0 ? result : 0}, kind)) return result;
    }
}

static int read_counting(__typeof__(SSL_read_ex) *reader, uint8_t kind, void *session, void *buffer, size_t capacity, size_t *length) {
    for (;; reader = NEXT(SSL_read_ex)) {
        begin_call();
        const int result = reader(session, buffer, capacity, length);
        if (!end_read(&cordon_openssl, session, (struct iovec){buffer, result > 0 ? *length : 0}, kind)) return result;
    }
}

WRAPPER int SSL_read(void *session, void *buffer, int capacity) {
    if (!cordon_contain_enabled) return NEXT(SSL_read)(session, buffer, capacity);
    return read_plainly(NEXT(SSL_read), CORDON_DATA, session, buffer, capacity);
}

WRAPPER int SSL_peek(void *session, void *buffer, int capacity) {
    if (!cordon_contain_enabled) return NEXT(SSL_peek)(session, buffer, capacity);
    return read_plainly(NEXT(SSL_peek), RECORD_PEEKED, session, buffer, capacity);
}

WRAPPER int SSL_read_ex(void *session, void *buffer, size_t capacity, size_t *length) {
    if (!cordon_contain_enabled) return NEXT(SSL_read_ex)(session, buffer, capacity, length);
    return read_counting(NEXT(SSL_read_ex), CORDON_DATA, session, buffer, capacity, length);
}

WRAPPER int SSL_peek_ex(void *session, void *buffer, size_t capacity, size_t *length) {
    if (!cordon_contain_enabled) return NEXT(SSL_peek_ex)(session, buffer, capacity, length);
    return read_counting(NEXT(SSL_peek_ex), RECORD_PEEKED, session, buffer, capacity, length);
}

/* `SSL_accept` and `SSL_connect` usually come here. They have no wrappers, since a `configure` script that looked for one
 * would find it without OpenSSL. A handshake that this does not see is noted at its first plain text. */
WRAPPER int SSL_do_handshake(void *session) {
    if (!cordon_contain_enabled) return NEXT(SSL_do_handshake)(session);
    begin_call();
    const int result = NEXT(SSL_do_handshake)(session);
    end_handshake(&cordon_openssl, session, result == 1 && NEXT(SSL_is_init_finished)(session));
    return result;
}

void cordon_filter_reads(void) { begin_call(); }

void cordon_filter_has_read(void *session, void *buffer, size_t length) {
    end_read(&cordon_openssl, session, (struct iovec){buffer, session && cordon_contain_enabled ? length : 0}, CORDON_DATA);
}

WRAPPER int gnutls_handshake(void *session) {
    if (!cordon_contain_enabled) return NEXT(gnutls_handshake)(session);
    begin_call();
    const int result = NEXT(gnutls_handshake)(session);
    end_handshake(&cordon_gnutls, session, result == 0);
    return result;
}

WRAPPER ssize_t gnutls_record_recv(void *session, void *buffer, size_t capacity) {
    if (!cordon_contain_enabled) return NEXT(gnutls_record_recv)(session, buffer, capacity);
    for (;;) {
        begin_call();
        const ssize_t result = NEXT(gnutls_record_recv)(session, buffer, capacity);
        if (!end_read(&cordon_gnutls, session, (struct iovec){buffer, result > 0 ? result : 0}, CORDON_DATA)) return result;
    }
}
