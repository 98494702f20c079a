/* Runs a checkpoint's input again in part, to find the request or the client that caused a fault.
 *
 * A request may arrive in the same read as others, which have been answered. Their last reply must not be failed,
 * because the program would leave undone what it had just acknowledged. So the log stays open
 * across short replies, and the thread goes back to the read, which then returns only a prefix of its bytes, as any read
 * from a stream may. The replies are not sent again, but compared. A binary search finds the shortest prefix that gives
 * them all. That is extended to the end of any text that it cuts, and a last run confirms that it has no fault.
 *
 * That is sound only if the answered work does the same again, and nobody can look meanwhile. So it must have used no
 * shared memory, no file and no other thread's atomic variable. The thread keeps every lock that it took, none of
 * which another may have had since. Clocks and generators repeat their readings, and signals and disarming wait.
 *
 * If no prefix will do, a run on the whole input takes an ordinary checkpoint at the last reply.
 *
 * Or the work may be another client's than the one that was read last. The same search then withholds whole inputs, to
 * find what the fault needs. Each such run is undone at the fault or before its first commit, so nobody sees it. */
#include <errno.h>
#include <pthread.h>
#include <sched.h>
#include <string.h>
#include <sys/single_threaded.h>

#include "../record/descriptors.h"
#include "logged_io.h"

enum { CLOSED = -1, STALLS_MAX = 20 };

__thread struct redo cordon_redo;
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

static char *replies(void) { return cordon_log.memory + REPLIES_OFFSET; }

static size_t total_bytes(const struct iovec *parts, size_t count) {
    size_t bytes = 0;
    for (size_t index = 0; index < count && bytes <= REPLIES_BYTES_MAX; index++)
        bytes += parts[index].iov_len <= REPLIES_BYTES_MAX ? parts[index].iov_len : REPLIES_BYTES_MAX + 1;
    return bytes;
}

static bool is_blaming(void) { return !cordon_redo.acknowledged && cordon_redo.too_long; }

/* The search has left `too_short` at the number of inputs that the fault needs. The next run is a real one. */
static void blame(void) {
    struct undo *undo = &cordon_undo;
    struct redo *redo = &cordon_redo;
    redo->too_long = 0;
    const bool is_spared = redo->too_short == 1 && has_role(redo->source, ROLE_BACK_END) && cordon_is_out_of_failures();
    redo->clears_inputs = redo->too_short == 0 || is_spared;
    redo->sequel.is_due = redo->clears_inputs && redo->sequel.is_needed;
    undo->repeatable &= !redo->sequel.is_needed;
    if (redo->clears_inputs) return cordon_set_verdict(CLEARED);
    /* A fault may need several inputs of a batch. And a program may have waited for a withheld sequel. */
    if (redo->input_count > 1 || redo->sequel.is_needed)
        cordon_note_containment(&redo->fault, CORDON_REWOUND);
    else
        cordon_accuse(&redo->fault, redo->source);
    cordon_serving.is_redone = false;
    if (redo->too_short == 1) cordon_rewind(RESUME_FAILING);
    cordon_batch_drop(redo->too_short - 2);
}

/* The fault needs none of this client's unanswered input. */
static void clear_doubtful_owner(void) {
    if (owner()->tie != IN_HANDLER) cordon_set_verdict(CLEARED);
}

/* The caller has prepared the rewind. */
static _Noreturn void run_again(void) {
    struct redo *redo = &cordon_redo;
    bool has_middle = redo->too_long - redo->too_short > 1;
    redo->is_confirming = !has_middle && redo->boundary < redo->input_bytes;
    redo->prefix = has_middle            ? redo->too_short + (redo->too_long - redo->too_short) / 2
                   : redo->is_confirming ? redo->boundary
                                         : redo->input_bytes;
    redo->stage = REDO_REWINDING;
    cordon_serving.is_redone = true;
    if (is_blaming() && !has_middle) blame();
    redo->has_reached_wait = false;
    redo->text_end = redo->prefix;
    if (redo->acknowledged && !has_middle && redo->too_short + 1 == redo->input_bytes) {
        redo->answers_attack = true;
        clear_doubtful_owner();
    }
    cordon_rewind(RESUME_REPEATING);
}

/* Work that was acknowledged is undone at this point, or input is withheld. So if the search cannot go on, nothing may.
 * Only private memory is then lost, as in any crash. */
static void prepare_next_run(void) {
    struct redo *redo = &cordon_redo;
    if ((!is_blaming() && redo->prefix == redo->input_bytes) || !cordon_prepare_rewind()) cordon_end_worker(&redo->fault);
}

/* Some programs give up a client whose read fails for now, and others one whose read is short. Either ends the run early,
 * so an input is needed only if the fault stays away both times, or for the whole turn. */
static _Noreturn void continue_blaming(bool has_fault) {
    struct redo *redo = &cordon_redo;
    prepare_next_run();
    redo->leaves_a_byte = !has_fault && !redo->leaves_a_byte && !redo->has_reached_wait;
    if (!redo->leaves_a_byte) *(has_fault ? &redo->too_long : &redo->too_short) = redo->prefix;
    run_again();
}

static _Noreturn void continue_search(bool has_every_reply) {
    struct redo *redo = &cordon_redo;
    prepare_next_run();
    if (has_every_reply) redo->boundary = redo->text_end;
    *(has_every_reply ? &redo->too_long : &redo->too_short) = redo->prefix;
    run_again();
}

static _Noreturn void run_whole_input(void) {
    struct redo *redo = &cordon_redo;
    prepare_next_run();
    redo->too_short = redo->too_long = redo->boundary = redo->input_bytes;
    run_again();
}

static void try_searching(const struct cordon_fault *fault) {
    struct redo *redo = &cordon_redo;
    if (!enter_redo()) return;
    if (!(redo->replied ? cordon_prepare_rewind_to_read() : cordon_prepare_rewind())) return leave_redo();
    redo->sequel.is_needed = !redo->replied && !cordon_undo.repeatable;
    cordon_undo.repeatable |= redo->sequel.is_needed;
    redo->input_count = 1 + cordon_batch_count();
    redo->acknowledged = redo->replied;
    redo->too_short = redo->stalls = 0;
    redo->too_long = redo->replied ? redo->input_bytes : redo->input_count + 1;
    redo->leaves_a_byte = redo->answers_attack = false;
    redo->boundary = redo->input_bytes;
    redo->readings_known = redo->readings_used;
    redo->fault = *fault;
    redo->signal_mask = cordon_undo.signal_mask;
    sigfillset(&cordon_undo.signal_mask);
    /* The kernel ends a process that crashes while the signal is blocked. */
    sigdelset(&cordon_undo.signal_mask, SIGSEGV);
    sigdelset(&cordon_undo.signal_mask, SIGBUS);
    sigdelset(&cordon_undo.signal_mask, SIGFPE);
    cordon_batch_remember();
    run_again();
}

void cordon_try_redoing(const struct cordon_fault *fault, bool intact) {
    struct redo *redo = &cordon_redo;
    cordon_sequel_end();
    if (redo->stage == REDO_RUNNING && redo->is_confirming && !is_blaming()) {
        /* A prefix that was extended to the end of its text may hold a further request. And if no prefix was too short,
         * the program may have ignored their lengths. */
        redo->answers_attack = redo->boundary == redo->too_long && redo->too_short;
        clear_doubtful_owner();
    }
    if (redo->stage == REDO_RUNNING) is_blaming() ? continue_blaming(fault->site == redo->fault.site) : run_whole_input();
    if (!intact && redo->replied) try_searching(fault);
}

void cordon_redo_forget_read(void) {
    struct redo *redo = &cordon_redo;
    if (redo->replied) redo->replied = redo->input_bytes = 0;
}

void cordon_try_blaming(const struct cordon_fault *fault) {
    const struct undo *undo = &cordon_undo;
    if (cordon_redo.input_bytes && undo->repeatable) try_searching(fault);
}

void cordon_try_clearing(const struct cordon_fault *fault) {
    const struct undo *undo = &cordon_undo;
    if (cordon_redo.input_bytes && !undo->repeatable && cordon_redo.sequel.is_whole) try_searching(fault);
}

/* The kept locks break the program's order of locking, so this may be a deadlock. A rewind gives up those of an unseen run. */
void cordon_redo_stalled(void) {
    struct redo *redo = &cordon_redo;
    if (!cordon_redo_is_unseen()) return cordon_undo_commit();
    prepare_next_run();
    if (++redo->stalls == STALLS_MAX) redo->too_short = 0, redo->too_long = 1;
    run_again();
}

void cordon_redo_finish(void) {
    struct redo *redo = &cordon_redo;
    if (redo->stage == REDO_IDLE) return;
    redo->stage = REDO_IDLE;
    cordon_release_kept_locks();
    if (!redo->sequel.is_due) cordon_redo_leave();
}

void cordon_redo_leave(void) {
    leave_redo();
    pthread_sigmask(SIG_SETMASK, &cordon_redo.signal_mask, NULL);
}

size_t cordon_redo_allowance(size_t index, size_t bytes) {
    const struct redo *redo = &cordon_redo;
    if (is_blaming()) return index + 1 < redo->prefix ? bytes : redo->leaves_a_byte && bytes > 1;
    return index + 1 < redo->input_count ? bytes : redo->prefix;
}

static bool is_text(unsigned char byte) { return byte >= ' ' || byte == '\t' || byte == '\r'; }

/* Follows the checkpoint, and returns whether this is one of a search's runs. */
static bool starts_run(int descriptor) {
    struct redo *redo = &cordon_redo;
    redo->reads = 0;
    if (!redo->too_long) cordon_redo_finish();
    if (redo->stage != REDO_REWINDING) return false;
    redo->stage = REDO_RUNNING;
    redo->source = descriptor;
    return true;
}

ssize_t cordon_redo_input(const struct iovec *parts, ssize_t length) {
    struct redo *redo = &cordon_redo;
    if (!starts_run(owner()->descriptor)) {
        if (length > 0 && cordon_undo_open() && cordon_undo.checkpoint.kind == AT_READ) redo->input_bytes = length;
        if (!redo->sequel.is_due) redo->sequel = (struct sequel){.is_whole = redo->input_bytes};
        return length;
    }
    size_t allowed = cordon_redo_allowance(0, length);
    /* A program may act on a line that has no end yet. */
    for (size_t at = allowed; parts && at && at < (size_t)length && at <= parts->iov_len && is_text(((char *)parts->iov_base)[at - 1]);)
        redo->text_end = ++at;
    /* A program may look for the end of its input, and ignore the length. */
    if (parts) cordon_take_back_input(parts, allowed, length);
    if (!allowed) errno = EAGAIN;
    return allowed ? (ssize_t)allowed : -1;
}

void cordon_redo_committing(void) {
    struct redo *redo = &cordon_redo;
    if (redo->stage == REDO_REWINDING) return;
    if (redo->stage == REDO_RUNNING) {
        if (is_blaming()) continue_blaming(false);
        if (redo->replied < redo->acknowledged) redo->is_confirming ? run_whole_input() : continue_search(false);
        if (redo->is_confirming) {
            cordon_accuse(&redo->fault, owner()->descriptor);
            cordon_drop(owner()->descriptor, owner()->input_ns);
        }
    }
    cordon_sequel_end();
    redo->input_bytes = redo->replied = 0;
    redo->clears_inputs = redo->has_drained = redo->sequel.is_whole = false;
    cordon_redo_finish();
}

bool cordon_redo_is_unseen(void) { return cordon_redo.stage == REDO_RUNNING && is_blaming(); }

ssize_t cordon_redo_swallow(int descriptor, const struct iovec *parts, size_t count) {
    struct redo *redo = &cordon_redo;
    if (redo->stage != REDO_RUNNING || cordon_log.pauses || descriptor != owner()->descriptor || !count) return -1;
    size_t left = redo->acknowledged - redo->replied, bytes = total_bytes(parts, count);
    if (!left) return -1;
    for (size_t at = 0; at < left && at < bytes; at += parts++->iov_len) {
        size_t compared = parts->iov_len < left - at ? parts->iov_len : left - at;
        /* A program that answers the stump of a request would also act on one. */
        if (memcmp(replies() + redo->replied + at, parts->iov_base, compared) != 0) run_whole_input();
    }
    if (bytes >= left && !redo->is_confirming && redo->prefix < redo->input_bytes) continue_search(true);
    if (bytes > left) run_whole_input();
    redo->replied += bytes;
    cordon_note_answer(descriptor);
    return (ssize_t)bytes;
}

bool cordon_redo_is_over(void) {
    const struct redo *redo = &cordon_redo;
    return redo->prefix == redo->input_bytes && redo->replied == redo->acknowledged;
}

/* Whether anyone who sees or changes what the work has used would have to take one of its locks. */
static bool is_sealed(void) {
    const struct undo *undo = &cordon_undo;
    if (undo->has_looked_outside || cordon_has_forgotten_lock() || cordon_has_shared_memory()) return false;
    return __libc_single_threaded || !cordon_undo_log.has_used_atomics;
}

bool cordon_redo_can_keep(int descriptor, const struct iovec *parts, size_t count) {
    const struct undo *undo = &cordon_undo;
    if (!cordon_undo_open() || cordon_redo.stage != REDO_IDLE || !cordon_redo.input_bytes || !undo->repeatable) return false;
    if (cordon_log.enlargement.bytes || cordon_log.enlargement.refusal_count || !is_sealed()) return false;
    return is_owner(descriptor) && is_live_client(descriptor) && count && cordon_undo_is_roomy() &&
           cordon_redo.replied + total_bytes(parts, count) <= REPLIES_BYTES_MAX && cordon_is_stream(descriptor);
}

bool cordon_redo_keep(const struct iovec *parts, size_t count, ssize_t sent) {
    struct redo *redo = &cordon_redo;
    if (!cordon_undo_open() || sent != (ssize_t)total_bytes(parts, count)) return false;
    for (size_t index = 0; index < count; redo->replied += parts[index++].iov_len)
        memcpy(replies() + redo->replied, parts[index].iov_base, parts[index].iov_len);
    return true;
}

/* The pass calls this after a clock or a generator, whose `result` it replaces. The call has also filled `filled`.
 * `place` is the same in each copy of its function, since a repeated run may be in another. */
uint64_t cordon_undo_reading(uint64_t result, void *filled, size_t bytes, uint64_t place) {
    struct redo *redo = &cordon_redo;
    if (!cordon_undo_open() || !is_at_client()) return result;
    struct reading {
        uint64_t place, result;
    } *reading = (struct reading *)(cordon_log.memory + READINGS_OFFSET + redo->readings_used);
    if (!filled) bytes = 0;
    size_t end = redo->readings_used + sizeof *reading + bytes;
    if (redo->stage == REDO_RUNNING) {
        if (end > redo->readings_known || reading->place != place) return result;
        if (bytes) memcpy(filled, reading + 1, bytes);
    } else {
        if (end > READINGS_BYTES_MAX) return cordon_undo.has_looked_outside = true, result;
        *reading = (struct reading){place, result};
        if (bytes) memcpy(reading + 1, filled, bytes);
    }
    redo->readings_used = end;
    return reading->result;
}
