/* Takes checkpoints, and goes back to them.
 *
 * The stack is saved a frame at a time, just before each runs again, as ordinary entries in the log. That is
 * also where the thread finds that an event handler has ended, or that it is returning to code with no log. */
#include <errno.h>
#include <pthread.h>
#include <string.h>
#include <sys/single_threaded.h>

#include "../record/descriptors.h"
#include "cordon_runtime.h"
#include "cordon_units.h"
#include "undo.h"

__thread struct undo cordon_undo;
/* What the checkpoint is to return, and the value of `arming` when it was taken. */
static __thread enum resumption next_resumption;
static __thread uint64_t arming_then;
/* Odd while every function enters a clone. It changes whenever that does. */
static uint64_t arming;

void cordon_undo_arming(bool complete) {
    if (!complete) cordon_batch_settle(); /* Dormant code reads with no commit. */
    if (complete) cordon_contain_wake();
    if (complete && cordon_contain_enabled) cordon_expect_faults();
    if (complete != (__atomic_load_n(&arming, __ATOMIC_RELAXED) & 1)) __atomic_add_fetch(&arming, 1, __ATOMIC_SEQ_CST);
}

void cordon_undo_invalidate(void) { __atomic_add_fetch(&arming, 2, __ATOMIC_SEQ_CST); }

bool cordon_undo_wanted(void) {
    return cordon_contain_enabled && __atomic_load_n(&arming, __ATOMIC_RELAXED) & 1 && !cordon_log.pauses;
}

void cordon_watch_return(const struct frame *frame) {
    cordon_undo_log.inverted_top = frame ? ~(uintptr_t)&frame->return_address : 0;
}

static void save_frame(const void *low, const struct frame *frame) {
    cordon_undo.fresh_stack_end = low;
    if (cordon_undo.checkpoint.stack_end < (const char *)low) cordon_undo.checkpoint.stack_end = low;
    char *start = cordon_undo_log.cursor;
    const char *from = low, *end = (const char *)(frame + 1);
    /* A room holds nothing until its array grows, and each store to it is then logged by itself. */
    for (const char *room; end - from > CORDON_ROOM_BYTES && (room = cordon_stack_unused_room(from, &frame->return_address));) {
        cordon_undo_save(from, room - from);
        from = room + CORDON_ROOM_BYTES;
    }
    cordon_undo_save(from, end - from);
    cordon_undo.saved_frame = (struct saved_frame){low, frame, {start, cordon_undo_log.cursor}};
    cordon_watch_return(frame);
}

/* Its own frame lies below all of its caller's. */
__attribute__((noinline)) static void save_frames_up_to(const struct frame *frame) { save_frame(THIS_FRAME + 1, frame); }

void cordon_undo_committing(void) {
    if (!cordon_log.pauses) cordon_redo_committing();
    cordon_undo_abandon();
    if (!cordon_log.pauses) cordon_batch_settle();
    if (!cordon_log.pauses) cordon_forget_shown(false);
    cordon_withdraw_any_claims();
    if (cordon_is_termination_due && !cordon_log.pauses) cordon_terminate_worker();
}

/* Opens the log for a checkpoint at its present position. */
static void open_here(void) {
    struct undo *undo = &cordon_undo;
    if (!cordon_log.valid) {
        cordon_forget_locks();
        undo->fresh_stream_count = 0;
        undo->has_looked_outside = false;
        cordon_undo_log.has_used_atomics = false;
        cordon_redo.readings_used = 0;
    }
    undo->checkpoint.cursor = cordon_undo_log.cursor;
    undo->checkpoint.action_count = cordon_log.action_count;
    undo->checkpoint.stack_end = NULL;
    undo->checkpoint.is_spoiled = false;
    cordon_log.latest_allocation = cordon_undo_log.allocations = 0;
    cordon_log.enlargement.total_bytes = 0;
    cordon_log.fresh_block_count = 0;
    memset(cordon_log.origins, 0, sizeof cordon_log.origins);
    if (cordon_redo.replied) return; /* It is open already, unless a signal has just closed it. */
    cordon_undo_log.end = cordon_log.memory + LOG_BYTES;
    /* A signal handler that runs before this line leaves `end` null, and a rewind needs both. */
    __atomic_signal_fence(__ATOMIC_SEQ_CST);
    cordon_log.valid = true;
    if (!cordon_undo_open()) cordon_undo_abandon();
}

static void extend_read_checkpoint(void) {
    struct undo *undo = &cordon_undo;
    if (undo->checkpoint.kind == AT_READ) undo->read_checkpoint = undo->checkpoint;
    if (undo->read_checkpoint.stack_end < undo->checkpoint.stack_end) undo->read_checkpoint.stack_end = undo->checkpoint.stack_end;
}

__attribute__((noinline)) enum resumption cordon_checkpoint(enum checkpoint_kind kind, struct frame *frame) {
    struct undo *undo = &cordon_undo;
    uint64_t current_arming = __atomic_load_n(&arming, __ATOMIC_ACQUIRE);
    int saved_errno = errno;
    if (!cordon_undo_wanted() || !(current_arming & 1)) return FIRST_TIME;
    const bool answers_attack = cordon_redo.stage == REDO_RUNNING && cordon_redo.answers_attack;
    if (kind == AT_REPLY && cordon_redo.replied && cordon_redo.stage == REDO_IDLE && cordon_log.valid && arming_then == current_arming) {
        extend_read_checkpoint();
        cordon_undo_save(&undo->saved_frame, sizeof undo->saved_frame);
        cordon_rebase_locks();
    } else if (!cordon_undo_begin()) {
        return FIRST_TIME;
    }
    if (kind == AT_ALLOCATION && cordon_undo_log.inverted_top) cordon_note_handler_top(~cordon_undo_log.inverted_top);
    arming_then = current_arming;
    undo->repeatable = true;
    next_resumption = FIRST_TIME;
    undo->checkpoint.kind = kind;
    undo->checkpoint.answers_attack = answers_attack;
    undo->checkpoint.frame = frame;
    undo->checkpoint.attempt = undo->attempt;
    cordon_copy_holdings(&undo->checkpoint.holdings, cordon_holdings());
    cordon_save_registers(&undo->checkpoint.registers);
    if (next_resumption == RESUME_FAILING) {
        cordon_watch_return(frame);
    } else {
        /* A repeated run may have to be undone too. */
        open_here();
        save_frames_up_to(frame);
    }
    if (next_resumption != FIRST_TIME) pthread_sigmask(SIG_SETMASK, &cordon_undo.signal_mask, NULL);
    errno = saved_errno;
    return next_resumption;
}

void cordon_undo_leave(struct frame *frame) {
    struct undo *undo = &cordon_undo;
    if (cordon_log.pauses) return; /* A signal handler may run on a stack of its own. */
    bool expected = ~cordon_undo_log.inverted_top == (uintptr_t)&frame->return_address;
    bool logged = expected && cordon_is_clone(frame->return_address);
    if (expected && !logged && has_owner() && !owner()->has_waited && (uintptr_t)&frame->return_address < owner()->handler_top) {
        /* This is a callback, from a library that the handler has called. */
        cordon_undo_commit();
        cordon_undo_log.inverted_top = ~owner()->handler_top;
        return;
    }
    if (!logged || cordon_ends_handler(frame)) {
        if (!logged || undo->checkpoint.kind != AT_READ || !cordon_log.valid || cordon_redo.replied) cordon_undo_commit();
        logged ? cordon_leave_handler() : cordon_end_handler();
    }
    if (cordon_log.valid)
        save_frame(frame + 1, frame->caller);
    else
        cordon_watch_return(has_owner() || owner()->teardown != NO_TEARDOWN ? frame->caller : NULL);
}

void cordon_undo_leave_noted(struct frame *frame) {
    const struct saved_frame *saved = &cordon_undo.saved_frame;
    if (!__libc_single_threaded && saved->frame == frame) {
        cordon_undo_save(saved, sizeof *saved);
        cordon_undo_save(saved->low, (const char *)(frame + 1) - saved->low);
    }
    cordon_undo_leave(frame);
}

void cordon_undo_allocating(void) {
    uint32_t origin = cordon_origin;
    cordon_checkpoint(AT_ALLOCATION, THIS_FRAME->caller);
    cordon_origin = origin;
}

static bool prepare(bool secure_locks(void)) {
    struct undo *undo = &cordon_undo;
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &undo->signal_mask);
    cordon_notice_forks();
    bool is_ready = cordon_undo_open() && cordon_undo_log.cursor < cordon_undo_log.end &&
                    arming_then == __atomic_load_n(&arming, __ATOMIC_SEQ_CST) && cordon_freeze_shown() && secure_locks();
    if (!is_ready) return cordon_thaw_shown(), pthread_sigmask(SIG_SETMASK, &undo->signal_mask, NULL), false;
    if (undo->crash_mask) undo->signal_mask = *undo->crash_mask;
    undo->crash_mask = NULL;
    return true;
}

bool cordon_prepare_rewind(void) {
    if ((!cordon_undo.checkpoint.is_spoiled || cordon_redo_is_unseen()) && prepare(cordon_retake_locks)) return true;
    cordon_undo_abandon();
    return false;
}

bool cordon_prepare_rewind_to_read(void) {
    if (!prepare(cordon_keep_locks)) return false;
    extend_read_checkpoint();
    cordon_undo.checkpoint = cordon_undo.read_checkpoint;
    return true;
}

static _Noreturn void undo_and_resume(void) {
    struct undo *undo = &cordon_undo;
    cordon_undo_apply();
    cordon_forget_shown(true);
    cordon_restore_holdings(&undo->checkpoint.holdings);
    /* With nothing acknowledged, the undone state is one that others may see. */
    if (!cordon_redo.acknowledged) cordon_release_kept_locks();
    cordon_withdraw_claims();
    cordon_stack_restore(undo->checkpoint.stack_end);
    cordon_restore_registers(&undo->checkpoint.registers);
}

void cordon_rewind(enum resumption resumption) {
    struct undo *undo = &cordon_undo;
    next_resumption = resumption;
    undo->attempt = undo->checkpoint.attempt;
    cordon_redo.replied = 0;
    cordon_run_on_stack(cordon_log.memory + REPLIES_OFFSET, undo_and_resume);
}
