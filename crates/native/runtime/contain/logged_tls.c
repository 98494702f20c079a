/* Stand-ins for OpenSSL's reads and writes. Its own state is not logged, because a rewind drops the connection. */
#include <errno.h>
#include <limits.h>

#include "../base/next.h"
#include "../record/recorder.h"
#include "logged_io.h"

typedef int reader(void *session, void *buffer, int capacity);
typedef int counting_reader(void *session, void *buffer, size_t capacity, size_t *count);
reader SSL_read, SSL_peek;
counting_reader SSL_read_ex;
int SSL_write(void *session, const void *bytes, int length);
int SSL_write_ex(void *session, const void *bytes, size_t length, size_t *count);

/* A module may have an OpenSSL that the program cannot see, so each caller says which functions it means. */
static __thread void *meant;
static __thread int (*get_descriptor)(const void *session), (*get_output)(const void *session);

/* The pass calls this just before each stand-in. */
void cordon_undo_tls(void *callee, int (*SSL_get_fd)(const void *), int (*SSL_get_wfd)(const void *)) {
    meant = callee;
    get_descriptor = SSL_get_fd;
    get_output = SSL_get_wfd;
}

#define MEANT(usual) ((__typeof__(usual))__atomic_exchange_n(&meant, NULL, __ATOMIC_RELAXED) ?: (usual))

/* A program that links OpenSSL statically, and never asks for a session's descriptor, may lack the function. */
static int descriptor_of(const void *session) {
    const int descriptor = get_descriptor ? get_descriptor(session) : -1;
    return descriptor < 0 ? cordon_descriptor_of_session(session) : descriptor;
}

/* The `_ex` functions give their count through a pointer. */
struct call {
    reader *plain;
    counting_reader *counting;
};

static int read_paused(struct call call, void *session, void *buffer, int capacity) {
    size_t count = 0;
    cordon_undo_pause();
    int length = call.plain ? call.plain(session, buffer, capacity) : -1;
    if (call.counting && call.counting(session, buffer, capacity, &count)) length = (int)count;
    cordon_undo_unpause();
    return length;
}

static int receive(struct call call, void *session, void *buffer, int capacity, struct frame *caller) {
    cordon_undo_pause();
    int descriptor = descriptor_of(session);
    cordon_undo_unpause();
    /* Bytes that are queued may be only a part of a record. */
    char *staged = cordon_staging_for_read(descriptor, capacity, MSG_WAITALL);
    bool continues = staged;
    if (!continues) cordon_undo_commit(), staged = cordon_stage_input(descriptor, capacity, 0);
    int length = read_paused(call, session, staged ? staged : buffer, capacity);
    cordon_undo.repeatable = cordon_redo.sequel.is_whole = false;
    if (continues && (length <= 0 || !starts_request(descriptor))) return cordon_unstage(buffer, staged, length), length;
    if (staged) cordon_deliver_input(&(struct iovec){buffer, capacity}, staged, length > 0 ? length : 0);
    cordon_undo_commit();
    if (!cordon_input_rewound(descriptor, length > 0, caller)) {
        /* OpenSSL could not explain a read that fails for now. */
        ssize_t allowed = cordon_redo_input(&(struct iovec){buffer, capacity}, length);
        return length > 0 && allowed < 0 ? 1 : (int)allowed;
    }
    cordon_take_back_input(&(struct iovec){buffer, capacity}, 0, length);
    /* Reading on to the reset leaves OpenSSL in a state that makes `SSL_get_error` report it. */
    do length = read_paused(call, session, cordon_log.memory, STAGED_BYTES_MAX);
    while (length > 0);
    return length;
}

int cordon_logged_SSL_read(void *session, void *buffer, int capacity) {
    return receive((struct call){MEANT(&SSL_read), NULL}, session, buffer, capacity, CALLER);
}

int cordon_logged_SSL_peek(void *session, void *buffer, int capacity) {
    return receive((struct call){MEANT(&SSL_peek), NULL}, session, buffer, capacity, CALLER);
}

/* This stands in for `SSL_peek_ex` too. */
int cordon_logged_SSL_read_ex(void *session, void *buffer, size_t capacity, size_t *count) {
    int length = receive((struct call){NULL, MEANT(&SSL_read_ex)}, session, buffer, capacity < INT_MAX ? (int)capacity : INT_MAX, CALLER);
    if (length < 0) return 0;
    cordon_undo_save(count, sizeof *count);
    *count = length;
    return 1;
}

/* Exactly one of the two functions is given. It returns a count, or else OpenSSL's own result. */
static ssize_t reply(__typeof__(SSL_write) *plain, __typeof__(SSL_write_ex) *counting, void *session, struct iovec text,
                     struct frame *caller) {
    cordon_undo_pause();
    int descriptor = descriptor_of(session);
    /* A repeated run skips the call, so it would lack any output that OpenSSL hands back to the program. */
    bool is_direct = get_output && get_output(session) == descriptor;
    cordon_undo_unpause();
    cordon_note_output(descriptor);
    ssize_t sent = cordon_redo_swallow(descriptor, &text, text.iov_len != 0);
    if (sent >= 0 && !cordon_redo_is_over()) return sent;
    if (sent < 0) {
        size_t count = 0;
        bool keeps = is_direct && cordon_redo_can_keep(descriptor, &text, text.iov_len != 0);
        keeps ? cordon_undo_pause() : cordon_undo_commit();
        if (plain) sent = plain(session, text.iov_base, (int)text.iov_len);
        if (counting && counting(session, text.iov_base, text.iov_len, &count)) sent = (ssize_t)count;
        if (keeps) cordon_undo_unpause();
        if (!has_role(descriptor, ROLE_BACK_END)) cordon_check_reply(&text, 1, sent);
        if (keeps && !cordon_redo_keep(&text, 1, sent)) cordon_undo_commit();
    }
    if (!cordon_reply_rewound(descriptor, sent > 0, caller)) return sent;
    errno = EPIPE;
    return -1;
}

int cordon_logged_SSL_write_ex(void *session, const void *bytes, size_t length, size_t *count) {
    ssize_t sent = reply(NULL, MEANT(NEXT(SSL_write_ex)), session, (struct iovec){(void *)bytes, length}, CALLER);
    cordon_undo_save(count, sizeof *count);
    *count = sent < 0 ? 0 : sent;
    return sent >= 0;
}

int cordon_logged_SSL_write(void *session, const void *bytes, int length) {
    return (int)reply(MEANT(NEXT(SSL_write)), NULL, session, (struct iovec){(void *)bytes, length}, CALLER);
}
