/* Stand-ins for OpenSSL's reads and writes. Its own state is not logged, because a rewind drops the connection. */
#include <errno.h>

#include "descriptors.h"
#include "logged_io.h"
#include "next.h"

typedef int reader(void *session, void *buffer, int capacity);
reader SSL_read, SSL_peek;
int SSL_write(void *session, const void *bytes, int length);

/* A module may have an OpenSSL that the program cannot see, so each caller says which functions it means. */
static __thread void *meant;
static __thread int (*get_descriptor)(const void *session);

/* The pass calls this just before each stand-in. */
void cordon_undo_tls(void *callee, int (*SSL_get_fd)(const void *)) {
    meant = callee;
    get_descriptor = SSL_get_fd;
}

#define MEANT(usual) ((__typeof__(usual))__atomic_exchange_n(&meant, NULL, __ATOMIC_RELAXED) ?: (usual))

/* A program that links OpenSSL statically, and never asks for a session's descriptor, may lack the function. */
static int descriptor_of(const void *session) { return get_descriptor ? get_descriptor(session) : -1; }

static int read_paused(reader *call, void *session, void *buffer, int capacity) {
    cordon_undo_pause();
    int length = call(session, buffer, capacity);
    cordon_undo_unpause();
    return length;
}

static int receive(reader *call, void *session, void *buffer, int capacity, struct frame *caller) {
    cordon_undo_pause();
    int descriptor = descriptor_of(session);
    cordon_undo_unpause();
    char *staged = cordon_staging_for_read(descriptor, capacity);
    if (staged) {
        int length = read_paused(call, session, staged, capacity);
        cordon_undo.repeatable = false;
        cordon_unstage(buffer, staged, length);
        return length;
    }
    cordon_undo_commit();
    int length = read_paused(call, session, buffer, capacity);
    if (!cordon_input_rewound(descriptor, length > 0, caller)) {
        /* OpenSSL could not explain a read that fails for now. */
        ssize_t allowed = cordon_redo_input(&(struct iovec){buffer, capacity}, length);
        return length > 0 && allowed < 0 ? 1 : (int)allowed;
    }
    /* Reading on to the reset leaves OpenSSL in a state that makes `SSL_get_error` report it. */
    do length = read_paused(call, session, buffer, capacity);
    while (length > 0);
    return length;
}

int cordon_logged_SSL_read(void *session, void *buffer, int capacity) {
    return receive(MEANT(&SSL_read), session, buffer, capacity, CALLER);
}

int cordon_logged_SSL_peek(void *session, void *buffer, int capacity) {
    return receive(MEANT(&SSL_peek), session, buffer, capacity, CALLER);
}

int cordon_logged_SSL_write(void *session, const void *bytes, int length) {
    cordon_undo_commit();
    int descriptor = descriptor_of(session);
    int sent = MEANT(NEXT(SSL_write))(session, bytes, length);
    if (!cordon_reply_rewound(descriptor, sent > 0, CALLER)) return sent;
    errno = EPIPE;
    return -1;
}
