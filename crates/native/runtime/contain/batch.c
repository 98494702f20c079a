/* Keeps one checkpoint through a *batch*: reads from several clients, none of whom has been answered.
 *
 * The later reads only peek, and the commit takes their bytes from the kernel. So a rewind loses nobody's input.
 * Another thread could read those bytes a second time, so a process with threads has no batches. */
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/single_threaded.h>

#include "../base/next.h"
#include "../record/recorder.h"
#include "logged_io.h"

enum {
    INPUTS_MAX = 1024,
    /* The recorder keeps no more of a peek. */
    UNREAD_BYTES_MAX = 1 << 16,
};

/* The reads after the checkpoint's own. Consecutive ones from one client are one input. */
static struct batch {
    size_t count;
    struct input {
        int descriptor;
        size_t bytes;
        uint64_t recorded_ns;
        const char *cursor; /* The log's position just after it. */
    } inputs[INPUTS_MAX];
} batch, first_run;

size_t cordon_batch_count(void) { return cordon_undo.checkpoint.kind == AT_READ ? batch.count : 0; }

/* A signal's handler may read from the same clients, so it must never find the batch half changed. */
static sigset_t block_signals(void) {
    sigset_t all, before;
    sigfillset(&all);
    sigdelset(&all, SIGSEGV);
    pthread_sigmask(SIG_BLOCK, &all, &before);
    return before;
}

void cordon_batch_settle(void) {
    static char taken[UNREAD_BYTES_MAX];
    if (!batch.count) return;
    sigset_t mask = block_signals();
    int saved_errno = errno;
    size_t count = batch.count;
    batch.count = 0;
    cordon_undo_abandon();
    for (const struct input *input = batch.inputs; input < batch.inputs + count; input++) {
        struct descriptor *entry = cordon_descriptor(input->descriptor);
        ssize_t length = NEXT(recv)(input->descriptor, taken, input->bytes, MSG_DONTWAIT);
        entry->unread = 0;
        if (length > 0 && !entry->dropped)
            cordon_record(CORDON_DATA, input->descriptor, &(struct iovec){taken, length}, length);
    }
    pthread_sigmask(SIG_SETMASK, &mask, NULL);
    errno = saved_errno;
}

void cordon_batch_remember(void) {
    if (batch.count || first_run.count) first_run = batch;
}

void cordon_batch_drop(size_t index) { cordon_drop(first_run.inputs[index].descriptor, first_run.inputs[index].recorded_ns); }

bool cordon_has_only_read(void) {
    return cordon_undo_open() && is_at_client() &&
           cordon_undo_is_short_since(batch.count ? batch.inputs[batch.count - 1].cursor : cordon_undo.checkpoint.cursor);
}

static bool may_join(int descriptor, int flags) {
    const struct undo *undo = &cordon_undo;
    if (!cordon_redo.input_bytes || cordon_redo.replied || !undo->repeatable || !cordon_undo_open()) return false;
    bool is_alone = !owner()->is_handler_shared && !batch.count && !cordon_redo_is_unseen() &&
                    (cordon_redo.stage == REDO_IDLE || !first_run.count);
    if (owner()->descriptor == descriptor ? is_alone : !__libc_single_threaded) return false;
    if (flags & ~(MSG_DONTWAIT | MSG_WAITALL) || !is_live_client(descriptor) || !cordon_undo_wanted() || cordon_has_foreign_reads) return false;
    if (cordon_descriptor(descriptor)->tls || cordon_descriptor(descriptor)->duplicated) return false;
    /* A peek at any other type of socket shows only the first message. */
    return (owner()->awaits_reply || cordon_redo.stage != REDO_IDLE || cordon_has_only_read()) && cordon_is_stream(descriptor);
}

/* How many of a client's bytes this run may get. */
static size_t allowance(int descriptor) {
    if (cordon_redo.stage == REDO_IDLE) return SIZE_MAX;
    size_t bytes = 0;
    for (size_t index = 0; index < first_run.count; index++)
        if (first_run.inputs[index].descriptor == descriptor)
            bytes += cordon_redo_allowance(index + 1, first_run.inputs[index].bytes);
    return bytes;
}

/* A peek at bytes that the program has had already hides the end of the stream. It also stops at an urgent byte, and
 * at passed descriptors. */
static bool finds_nothing(int descriptor, int flags, size_t unread, ssize_t *length) {
    struct pollfd state = {descriptor, POLLRDHUP | POLLPRI, 0};
    int queued;
    if (poll(&state, 1, 0) < 0 || state.revents & (POLLPRI | POLLERR)) return false;
    if (ioctl(descriptor, FIONREAD, &queued) || (size_t)queued != unread) return false;
    /* The end of a stream can be read again. */
    if (state.revents & POLLRDHUP) return *length = 0, true;
    return (flags & MSG_DONTWAIT || fcntl(descriptor, F_GETFL) & O_NONBLOCK) && (errno = EAGAIN);
}

static void add(int descriptor, size_t bytes) {
    uint32_t *unread = &cordon_descriptor(descriptor)->unread;
    cordon_undo_save(unread, sizeof *unread);
    cordon_undo_save(&batch.count, sizeof batch.count);
    *unread += bytes;
    if (!batch.count || batch.inputs[batch.count - 1].descriptor != descriptor)
        batch.inputs[batch.count++] = (struct input){descriptor, 0, cordon_serving.recorded_ns, NULL};
    struct input *input = &batch.inputs[batch.count - 1];
    input->cursor = cordon_undo_log.cursor;
    input->bytes += bytes;
    if (cordon_redo.stage == REDO_IDLE) cordon_redo.input_bytes = input->bytes;
}

static bool join(int descriptor, void *buffer, size_t capacity, int flags, ssize_t *length) {
    size_t unread = cordon_descriptor(descriptor)->unread, allowed = allowance(descriptor);
    size_t wanted = capacity > UNREAD_BYTES_MAX - unread ? UNREAD_BYTES_MAX + 1 : unread + capacity;
    cordon_save_ownership();
    cordon_undo_save(&cordon_serving, offsetof(struct serving, has_peeked));
    *length = -1;
    if (allowed <= unread) return errno = EAGAIN, true;

    char *staged = cordon_staging(wanted);
    if (!staged) return false;
    bool is_redone = cordon_serving.is_redone;
    ssize_t peeked = recv(descriptor, staged, wanted < allowed ? wanted : allowed, MSG_PEEK | MSG_DONTWAIT);
    cordon_serving.is_redone = is_redone;
    if (peeked < 0 && errno != EAGAIN) return errno != ENOTSOCK;
    if (peeked <= (ssize_t)unread) return finds_nothing(descriptor, flags, unread, length);
    size_t bytes = peeked - unread;
    if (!__libc_single_threaded || peeked > UNREAD_BYTES_MAX || (flags & MSG_WAITALL && bytes < capacity && allowed >= wanted))
        return false;
    *length = (ssize_t)bytes;
    cordon_unstage(buffer, staged + unread, *length);
    add(descriptor, bytes);
    return true;
}

bool cordon_batch_read(int descriptor, void *buffer, size_t capacity, int flags, ssize_t *length) {
    if (!capacity || !may_join(descriptor, flags) || batch.count == INPUTS_MAX || cordon_redo.reads++ >= READS_MAX) return false;
    sigset_t mask = block_signals();
    bool has_joined = cordon_undo_open() && join(descriptor, buffer, capacity, flags, length);
    pthread_sigmask(SIG_SETMASK, &mask, NULL);
    return has_joined;
}
