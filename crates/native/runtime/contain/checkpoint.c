/* Takes checkpoints, and goes back to them.
 *
 * The stack is saved a frame at a time, just before each runs again, as ordinary entries in the log. That is
 * also where the thread finds that an event handler has ended, or that it is returning to code with no log. */
#include <errno.h>
#include <pthread.h>
#include <sys/single_threaded.h>

#include "../record/descriptors.h"
#include "cordon_runtime.h"
#include "undo.h"

enum { MODULES_MAX = 256 };

/* The two sections of a program or library that the pass fills. */
struct module {
    /* Functions that, while the program is armed, jump straight to a clone. */
    const char *entries_start;
    const char *entries_end;
    /* The clones, which log their stores and keep frame pointers. */
    const char *clones_start;
    const char *clones_end;
    const char *rare_clones_start;
    const char *rare_clones_end;
};

static struct module modules[MODULES_MAX];
static unsigned module_count;
/* Odd while every function enters a clone. It changes whenever that does. */
static uint64_t arming;

void cordon_undo_arming(bool complete) {
    if (!complete) cordon_batch_settle(); /* Dormant code reads with no commit. */
    if (complete && cordon_contain_enabled) cordon_expect_faults();
    if (complete != (__atomic_load_n(&arming, __ATOMIC_RELAXED) & 1)) __atomic_add_fetch(&arming, 1, __ATOMIC_SEQ_CST);
}

void cordon_undo_invalidate(void) { __atomic_add_fetch(&arming, 2, __ATOMIC_SEQ_CST); }

/* Each module's constructor and destructor call these, under the loader's lock. */
void cordon_undo_add_module(const struct module *module) {
    unsigned index = 0;
    while (index < module_count && modules[index].clones_end) index++;
    if (index == MODULES_MAX) return;
    modules[index] = *module;
    if (index == module_count) __atomic_store_n(&module_count, index + 1, __ATOMIC_RELEASE);
}

void cordon_undo_remove_module(const struct module *module) {
    for (unsigned index = 0; index < module_count; index++)
        if (modules[index].clones_start == module->clones_start) modules[index] = (struct module){0};
}

bool cordon_is_clone(const char *code) {
    for (unsigned index = 0, count = __atomic_load_n(&module_count, __ATOMIC_ACQUIRE); index < count; index++) {
        if (code >= modules[index].clones_start && code < modules[index].clones_end) return true;
        if (code >= modules[index].rare_clones_start && code < modules[index].rare_clones_end) return true;
    }
    return false;
}

static bool is_entry(const char *code) {
    for (unsigned index = 0, count = __atomic_load_n(&module_count, __ATOMIC_ACQUIRE); index < count; index++)
        if (code >= modules[index].entries_start && code < modules[index].entries_end) return true;
    return false;
}

bool cordon_is_compiled(const char *code) { return is_entry(code) || cordon_is_clone(code); }

void cordon_undo_call(const void *callee) {
    if (!is_entry(callee)) cordon_undo_commit();
}

/* These surround a library's function that keeps state. The program may have one of its own by that name, which logs. */
void cordon_undo_pause_for(const void *callee) {
    if (!is_entry(callee)) cordon_undo_pause();
}

void cordon_undo_unpause_for(const void *callee) {
    if (!is_entry(callee)) cordon_undo_unpause();
}

bool cordon_undo_wanted(void) {
    return cordon_contain_enabled && __atomic_load_n(&arming, __ATOMIC_RELAXED) & 1 && !cordon_undo.pauses;
}

void cordon_watch_return(const struct frame *frame) {
    cordon_undo_log.inverted_top = frame ? ~(uintptr_t)&frame->return_address : 0;
}

static void save_frame(const void *low, const struct frame *frame) {
    cordon_undo.fresh_stack_end = low;
    if (cordon_undo.checkpoint.stack_end < (const char *)low) cordon_undo.checkpoint.stack_end = low;
    char *start = cordon_undo_log.cursor;
    cordon_undo_save(low, (const char *)(frame + 1) - (const char *)low);
    cordon_undo.saved_frame = (struct saved_frame){low, frame, {start, cordon_undo_log.cursor}};
    cordon_watch_return(frame);
}

/* Its own frame lies below all of its caller's. */
__attribute__((noinline)) static void save_frames_up_to(const struct frame *frame) { save_frame(THIS_FRAME + 1, frame); }

static void copy_holdings(struct holdings *to, const struct holdings *from) {
    to->count = from->count;
    for (to->listed = 0; to->listed < from->listed; to->listed++) to->locks[to->listed] = from->locks[to->listed];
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
    const bool answers_attack = undo->redo.stage == REDO_RUNNING && undo->redo.answers_attack;
    if (kind == AT_REPLY && undo->redo.replied && undo->redo.stage == REDO_IDLE && undo->valid && undo->arming == current_arming) {
        extend_read_checkpoint();
        cordon_undo_save(&undo->saved_frame, sizeof undo->saved_frame);
        cordon_rebase_locks();
    } else if (!cordon_undo_begin()) {
        return FIRST_TIME;
    }
    const uintptr_t watched = cordon_undo_log.inverted_top ? ~cordon_undo_log.inverted_top : 0;
    if (kind == AT_ALLOCATION && undo->owned && undo->handler_top < watched) undo->handler_top = watched;
    undo->arming = current_arming;
    undo->repeatable = true;
    undo->resumption = FIRST_TIME;
    undo->checkpoint.kind = kind;
    undo->checkpoint.answers_attack = answers_attack;
    undo->checkpoint.frame = frame;
    undo->checkpoint.attempt = undo->attempt;
    copy_holdings(&undo->checkpoint.holdings, &undo->holdings);
    cordon_save_registers(&undo->checkpoint.registers);
    if (cordon_undo.resumption == RESUME_FAILING) {
        cordon_watch_return(frame);
    } else {
        /* A repeated run may have to be undone too. */
        cordon_undo_open_here();
        save_frames_up_to(frame);
    }
    if (cordon_undo.resumption != FIRST_TIME) pthread_sigmask(SIG_SETMASK, &cordon_undo.signal_mask, NULL);
    errno = saved_errno;
    return cordon_undo.resumption;
}

void cordon_undo_leave(struct frame *frame) {
    struct undo *undo = &cordon_undo;
    if (undo->pauses) return; /* A signal handler may run on a stack of its own. */
    bool expected = ~cordon_undo_log.inverted_top == (uintptr_t)&frame->return_address;
    bool logged = expected && cordon_is_clone(frame->return_address);
    if (expected && !logged && undo->owned && !undo->has_waited && (uintptr_t)&frame->return_address < undo->handler_top) {
        /* This is a callback, from a library that the handler has called. */
        cordon_undo_commit();
        cordon_undo_log.inverted_top = ~undo->handler_top;
        return;
    }
    if (!logged || cordon_ends_handler(frame)) {
        if (!logged || undo->checkpoint.kind != AT_READ || !undo->valid || undo->redo.replied) cordon_undo_commit();
        bool is_same_turn = logged && (undo->owned || undo->has_left_handler);
        cordon_end_handler();
        undo->has_left_handler = is_same_turn;
    }
    if (undo->valid)
        save_frame(frame + 1, frame->caller);
    else
        cordon_watch_return(undo->owned ? frame->caller : NULL);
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
                    undo->arming == __atomic_load_n(&arming, __ATOMIC_SEQ_CST) && cordon_freeze_shown() && secure_locks();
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
    copy_holdings(&undo->holdings, &undo->checkpoint.holdings);
    /* With nothing acknowledged, the undone state is one that others may see. */
    if (!undo->redo.acknowledged) cordon_release_kept_locks();
    cordon_withdraw_claims();
    cordon_stack_restore(undo->checkpoint.stack_end);
    cordon_restore_registers(&undo->checkpoint.registers);
}

void cordon_rewind(enum resumption resumption) {
    struct undo *undo = &cordon_undo;
    undo->resumption = resumption;
    undo->attempt = undo->checkpoint.attempt;
    undo->redo.replied = 0;
    cordon_run_on_stack(undo->memory + REPLIES_OFFSET, undo_and_resume);
}
