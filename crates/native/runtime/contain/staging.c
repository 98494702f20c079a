/* Input is first read into the runtime's own memory, so that the bytes which it displaces can be put back. A buffer's
 * stated capacity is no guide to which those are, and may even be larger than the buffer. */
#include <dlfcn.h>
#include <gnu/libc-version.h>
#include <string.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include "../base/next.h"
#include "../judge/judge.h"
#include "../record/descriptors.h"
#include "logged_io.h"

bool cordon_has_foreign_reads;
/* Files are read only with `read`. */
static bool has_foreign_file_reads;

static bool is_c_librarys(const void *function, void *next) {
    extern const char runtime_start[] __asm__("__start_cordon_runtime"), runtime_end[] __asm__("__stop_cordon_runtime");
    struct dl_find_object library, found;
    if ((const char *)function < runtime_start || (const char *)function >= runtime_end) return false;
    if (_dl_find_object((void *)NEXT(gnu_get_libc_version), &library) || _dl_find_object(next, &found)) return false;
    return found.dlfo_map_start == library.dlfo_map_start;
}
#define IS_C_LIBRARYS(name) is_c_librarys((const void *)(name), (void *)NEXT(name))

__attribute__((constructor(101))) static void find_foreign_reads(void) {
    has_foreign_file_reads = !IS_C_LIBRARYS(read);
    cordon_has_foreign_reads = !(IS_C_LIBRARYS(read) && IS_C_LIBRARYS(readv) && IS_C_LIBRARYS(recv) && IS_C_LIBRARYS(recvfrom) &&
                                 IS_C_LIBRARYS(recvmsg) && IS_C_LIBRARYS(recvmmsg));
}

char *cordon_staging(size_t capacity) {
    if (!cordon_undo_open() || capacity > STAGED_BYTES_MAX || !cordon_undo_is_roomy()) return NULL;
    /* It lies in the log's free part, beyond the entries that `cordon_unstage` will add. A file that was opened with
     * O_DIRECT can be read only into aligned memory. */
    return __builtin_align_up(cordon_undo_log.cursor + capacity + capacity / 1024 + 64, 4096);
}

/* Freed memory and other threads wait for the commit, and finished work should not wait for the next request. */
static bool must_not_wait(void) {
    return !owner()->awaits_reply || cordon_holds_up_others() || cordon_log.deferred_bytes > PINNED_BYTES_MAX;
}

static bool may_block(int descriptor, size_t capacity, int flags) {
    int queued;
    if (flags & MSG_DONTWAIT || fcntl(descriptor, F_GETFL) & O_NONBLOCK) return false;
    return ioctl(descriptor, FIONREAD, &queued) || (size_t)queued < (flags & MSG_WAITALL ? capacity : 1);
}

char *cordon_staging_for_read(int descriptor, size_t capacity, int flags) {
    if (is_owner(descriptor) ? cordon_has_foreign_reads : has_foreign_file_reads) return NULL;
    /* The checkpoint's own client will be dropped at a rewind, so its input need not be read again. */
    bool same_client = cordon_undo_open() && is_at_client() && is_owner(descriptor) && is_live_client(descriptor);
    if (is_owner(descriptor) && (cordon_redo.replied || cordon_redo.stage != REDO_IDLE)) return NULL;
    if (same_client && (cordon_serving.has_peeked || owner()->is_handler_shared || cordon_batch_count() ||
                        cordon_descriptor(descriptor)->unread))
        return NULL;
    if (same_client ? must_not_wait() && may_block(descriptor, capacity, flags) : !cordon_opened_since_checkpoint(descriptor)) return NULL;
    return cordon_staging(capacity);
}

void cordon_unstage(void *buffer, const char *staged, ssize_t length) {
    if (length <= 0) return;
    cordon_undo_save(buffer, length);
    memcpy(buffer, staged, length);
}

/* ---- The read that takes a checkpoint comes before it, so what that displaces is kept apart from the log. */

static __thread size_t displaced_bytes;
static __thread const void *displaced_from;

static size_t least(size_t one, size_t other) { return one < other ? one : other; }

/* A signature may come while a dormant read waits. A program that polls its descriptors is armed before it reads. */
static bool may_be_armed_meanwhile(const struct descriptor *entry, int flags) {
    return cordon_table && entry && !entry->watched && !entry->is_polled && !(flags & MSG_DONTWAIT) && !cordon_log.pauses;
}

char *cordon_stage_input(int descriptor, size_t capacity, int flags) {
    displaced_bytes = 0;
    const bool is_armed = cordon_undo_wanted();
    const struct descriptor *entry = is_armed ? cordon_descriptor_classified(descriptor) : cordon_descriptor(descriptor);
    if (capacity > READ_BUFFER_BYTES || !(is_armed || may_be_armed_meanwhile(entry, flags))) return NULL;
    /* With MSG_TRUNC, TCP counts bytes that it does not store. */
    bool may_be_undone = entry && (entry->role == ROLE_DATAGRAM || (is_connection(entry) && !(flags & MSG_TRUNC)));
    if (!may_be_undone) return NULL;
    if (!is_armed || cordon_has_foreign_reads || capacity > STAGED_BYTES_MAX) return cordon_take_read_buffer();
    return cordon_undo_begin() ? cordon_log.memory + LOG_BYTES - STAGED_BYTES_MAX : NULL;
}

void cordon_deliver_input(const struct iovec *parts, const char *staged, size_t length) {
    const bool is_borrowed = cordon_is_read_buffer(staged);
    if (is_borrowed) cordon_poll();
    const bool saves = length <= STAGED_BYTES_MAX && (!is_borrowed || (length && cordon_undo_wanted() && cordon_undo_begin()));
    displaced_from = length ? parts->iov_base : NULL;
    for (size_t at = 0; at < length; at += parts++->iov_len) {
        if (saves) memcpy(cordon_log.memory + DISPLACED_OFFSET + at, parts->iov_base, least(parts->iov_len, length - at));
        memcpy(parts->iov_base, staged + at, least(parts->iov_len, length - at));
    }
    displaced_bytes = saves ? length : 0;
    if (is_borrowed) cordon_return_read_buffer(staged, length);
}

/* If the read was not staged, the old bytes are unknown, and zeros at least end a text. */
void cordon_take_back_input(const struct iovec *parts, size_t kept, size_t length) {
    const char *displaced = cordon_log.memory + DISPLACED_OFFSET;
    /* They may be another coroutine's. */
    if (cordon_has_foreign_reads && length && (parts->iov_base != displaced_from || length > displaced_bytes)) displaced_bytes = 0;
    for (size_t at = 0; at < length; at += parts++->iov_len) {
        size_t from = kept > at ? kept - at : 0, to = least(parts->iov_len, length - at);
        if (from >= to) continue;
        char *start = (char *)parts->iov_base + from;
        cordon_undo_save(start, to - from);
        displaced_bytes ? memcpy(start, displaced + at + from, to - from) : memset(start, 0, to - from);
    }
}
