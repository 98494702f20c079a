/* Runs a checkpoint's input again in part, to find the request or the client that caused a fault.
 *
 * A request may arrive in the same read as others, which have been answered.
 * Failing the last reply is not enough, because many programs ignore that and carry on. So the log stays open across
 * short replies, and the thread goes back to the read, which then returns only a prefix of its bytes, as any read
 * may. The replies are not sent again, but compared. A binary search finds a prefix that gives exactly the same
 * replies and no fault, so all that the client was told is true again before anyone can look. Meanwhile the thread
 * keeps the locks that the requests took, and signals and disarming wait.
 *
 * If there is no such prefix, the fault belongs to a request that was answered. A last run on the whole input then
 * takes an ordinary checkpoint at the last reply.
 *
 * Or the fault may follow reads from several clients. The same search then withholds whole inputs, to find the first
 * that the fault needs. Each such run is undone at the fault or before its first commit, so nobody sees it. */
#include <errno.h>
#include <pthread.h>
#include <sched.h>
#include <string.h>

#include "descriptors.h"
#include "logged_io.h"

enum { CLOSED = -1 };
/* How many threads are in a redo, or CLOSED. */
static int redos;

static void forget_redos(void) { redos = 0; }
__attribute__((constructor(101))) static void start_redos(void) { pthread_atfork(NULL, NULL, forget_redos); }

bool cordon_contain_wind_down(void) { return __sync_val_compare_and_swap(&redos, 0, CLOSED) <= 0; }
bool cordon_is_wound_down(void) { return __atomic_load_n(&redos, __ATOMIC_SEQ_CST) == CLOSED; }
void cordon_allow_redos(void) { __sync_bool_compare_and_swap(&redos, CLOSED, 0); }

static bool enter_redo(void) {
    for (int count; (count = __atomic_load_n(&redos, __ATOMIC_RELAXED)) != CLOSED;)
        if (__sync_bool_compare_and_swap(&redos, count, count + 1)) return true;
    return false;
}

static void leave_redo(void) { __atomic_sub_fetch(&redos, 1, __ATOMIC_SEQ_CST); }

static char *replies(void) { return cordon_undo.memory + REPLIES_OFFSET; }

static size_t total_bytes(const struct iovec *parts, size_t count) {
    size_t bytes = 0;
    for (size_t index = 0; index < count && bytes <= REPLIES_BYTES_MAX; index++)
        bytes += parts[index].iov_len <= REPLIES_BYTES_MAX ? parts[index].iov_len : REPLIES_BYTES_MAX + 1;
    return bytes;
}

static bool is_blaming(void) { return !cordon_undo.redo.acknowledged && cordon_undo.redo.too_long; }

/* The search has left `too_short` at the number of inputs that the fault needs. The next run is a real one. */
static void blame(void) {
    struct redo *redo = &cordon_undo.redo;
    redo->too_long = 0;
    redo->clears_inputs = redo->too_short == 0;
    if (redo->clears_inputs) return;
    cordon_live_contained(&redo->fault, CORDON_REWOUND);
    cordon_serving.is_redone = false;
    if (redo->too_short == 1) cordon_rewind(RESUME_FAILING);
    cordon_batch_drop(redo->too_short - 2);
}

/* The caller has prepared the rewind. */
static _Noreturn void run_again(void) {
    struct redo *redo = &cordon_undo.redo;
    bool has_middle = redo->too_long - redo->too_short > 1;
    redo->prefix = has_middle ? redo->too_short + (redo->too_long - redo->too_short) / 2 : redo->input_bytes;
    redo->stage = REDO_REWINDING;
    cordon_serving.is_redone = true;
    if (is_blaming() && !has_middle) blame();
    cordon_rewind(RESUME_REPEATING);
}

/* Work that was acknowledged is undone at this point, or input is withheld. So if the search cannot go on, nothing may.
 *
 * Some programs give up a client whose read fails for now, and others one whose read is short. Either ends the run early,
 * so an input is needed only if the fault stays away both times. */
static _Noreturn void continue_search(bool has_fault) {
    struct redo *redo = &cordon_undo.redo;
    if ((!is_blaming() && redo->prefix == redo->input_bytes) || !cordon_prepare_rewind()) cordon_end_worker(&redo->fault);
    redo->leaves_a_byte = is_blaming() && !has_fault && !redo->leaves_a_byte;
    if (!redo->leaves_a_byte) *(has_fault ? &redo->too_long : &redo->too_short) = redo->prefix;
    run_again();
}

static void try_searching(const struct cordon_fault *fault) {
    struct redo *redo = &cordon_undo.redo;
    if (!enter_redo()) return;
    if (!cordon_prepare_rewind()) return leave_redo();
    size_t input_count = 1 + cordon_batch_count();
    *redo = (struct redo){.input_bytes = redo->input_bytes,
                          .has_drained = redo->has_drained,
                          .input_count = input_count,
                          .acknowledged = redo->replied,
                          .too_long = redo->replied ? redo->input_bytes : input_count + 1,
                          .fault = *fault,
                          .signal_mask = cordon_undo.signal_mask};
    sigfillset(&cordon_undo.signal_mask);
    cordon_batch_remember();
    cordon_keep_locks();
    run_again();
}

void cordon_try_redoing(const struct cordon_fault *fault, bool intact) {
    const struct redo *redo = &cordon_undo.redo;
    if (redo->stage == REDO_RUNNING) continue_search(true);
    if (!intact && redo->replied) try_searching(fault);
}

void cordon_try_blaming(const struct cordon_fault *fault) {
    const struct undo *undo = &cordon_undo;
    if (undo->redo.input_bytes && undo->repeatable && !undo->redo.clears_inputs) try_searching(fault);
}

void cordon_redo_finish(void) {
    struct redo *redo = &cordon_undo.redo;
    if (redo->stage == REDO_IDLE) return;
    redo->stage = REDO_IDLE;
    cordon_release_kept_locks();
    leave_redo();
    pthread_sigmask(SIG_SETMASK, &redo->signal_mask, NULL);
    cordon_unblock_fault_signals();
}

size_t cordon_redo_allowance(size_t index, size_t bytes) {
    const struct redo *redo = &cordon_undo.redo;
    if (is_blaming()) return index + 1 < redo->prefix ? bytes : redo->leaves_a_byte && bytes > 1;
    return index + 1 < redo->input_count ? bytes : redo->prefix;
}

/* A program may look for the end of its input, and ignore the length. */
static void erase(const struct iovec *parts, size_t kept, size_t length) {
    for (size_t at = 0; at < length; at += parts++->iov_len) {
        size_t from = kept > at ? kept - at : 0, to = length - at < parts->iov_len ? length - at : parts->iov_len;
        if (from >= to) continue;
        cordon_undo_save((char *)parts->iov_base + from, to - from);
        memset((char *)parts->iov_base + from, 0, to - from);
    }
}

ssize_t cordon_redo_input(const struct iovec *parts, ssize_t length) {
    struct redo *redo = &cordon_undo.redo;
    redo->reads = 0;
    if (!redo->too_long) cordon_redo_finish();
    if (redo->stage != REDO_REWINDING) {
        if (length > 0 && cordon_undo_open()) redo->input_bytes = length;
        return length;
    }
    redo->stage = REDO_RUNNING;
    redo->replied = 0;
    size_t allowed = cordon_redo_allowance(0, length);
    if (is_blaming() && parts) erase(parts, allowed, length);
    if (!allowed) errno = EAGAIN;
    return allowed ? (ssize_t)allowed : -1;
}

void cordon_redo_committing(void) {
    struct redo *redo = &cordon_undo.redo;
    if (redo->stage == REDO_REWINDING) return;
    if (redo->stage == REDO_RUNNING) {
        if (is_blaming() || redo->replied < redo->acknowledged) continue_search(false);
        if (redo->prefix < redo->input_bytes) {
            cordon_live_contained(&redo->fault, CORDON_REWOUND);
            cordon_drop(cordon_undo.owner, cordon_undo.owner_input_ns);
        }
    }
    redo->input_bytes = redo->replied = 0;
    redo->clears_inputs = redo->has_drained = false;
    cordon_redo_finish();
}

bool cordon_redo_is_unseen(void) { return cordon_undo.redo.stage == REDO_RUNNING && is_blaming(); }

ssize_t cordon_redo_swallow(int descriptor, const struct iovec *parts, size_t count) {
    struct redo *redo = &cordon_undo.redo;
    if (redo->stage != REDO_RUNNING || cordon_undo.pauses || descriptor != cordon_undo.owner || !count) return -1;
    size_t bytes = total_bytes(parts, count);
    if (redo->replied == redo->acknowledged || bytes > redo->acknowledged - redo->replied) return -1;
    const char *expected = replies() + redo->replied;
    for (size_t index = 0; index < count; expected += parts[index++].iov_len)
        if (memcmp(expected, parts[index].iov_base, parts[index].iov_len) != 0) return -1;
    redo->replied += bytes;
    return (ssize_t)bytes;
}

bool cordon_redo_is_over(void) {
    const struct redo *redo = &cordon_undo.redo;
    return redo->prefix == redo->input_bytes && redo->replied == redo->acknowledged;
}

bool cordon_redo_can_keep(int descriptor, const struct iovec *parts, size_t count) {
    const struct undo *undo = &cordon_undo;
    if (!cordon_undo_open() || undo->redo.stage != REDO_IDLE || !undo->redo.input_bytes || !undo->repeatable) return false;
    if (undo->replies_vary) return false;
    const struct descriptor *entry = cordon_descriptor(descriptor);
    return undo->owned && undo->owner == descriptor && entry && !entry->dropped && entry->role == ROLE_CLIENT && count && cordon_undo_is_roomy() &&
           undo->redo.replied + total_bytes(parts, count) <= REPLIES_BYTES_MAX;
}

bool cordon_redo_keep(const struct iovec *parts, size_t count, ssize_t sent) {
    struct redo *redo = &cordon_undo.redo;
    if (sent != (ssize_t)total_bytes(parts, count)) return false;
    cordon_undo.owner_awaits_reply = false;
    for (size_t index = 0; index < count; redo->replied += parts[index++].iov_len)
        memcpy(replies() + redo->replied, parts[index].iov_base, parts[index].iov_len);
    return true;
}
