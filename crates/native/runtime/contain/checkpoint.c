/* Takes checkpoints, and goes back to them.
 *
 * The stack is saved a frame at a time, just before each runs again, as ordinary entries in the log. That is
 * also where the thread finds that an event handler has ended, or that it is returning to code with no log. */
#include <errno.h>
#include <pthread.h>
#include <sys/single_threaded.h>

#include "cordon_runtime.h"
#include "descriptors.h"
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

void cordon_unblock_fault_signals(void) {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGSEGV);
    sigaddset(&signals, SIGBUS);
    sigaddset(&signals, SIGFPE);
    pthread_sigmask(SIG_UNBLOCK, &signals, NULL);
}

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

static bool is_clone(const char *code) {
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

bool cordon_is_compiled(const char *code) { return is_entry(code) || is_clone(code); }

void cordon_undo_call(const void *callee) {
    if (!is_entry(callee)) cordon_undo_commit();
}

bool cordon_undo_wanted(void) {
    return cordon_contain_enabled && __atomic_load_n(&arming, __ATOMIC_RELAXED) & 1 && !cordon_undo.pauses;
}

void cordon_watch_return(const struct frame *frame) {
    cordon_undo_log.inverted_top = frame ? ~(uintptr_t)&frame->return_address : 0;
}

static void save_frame(const void *low, const struct frame *frame) {
    cordon_undo.fresh_stack_end = low;
    char *start = cordon_undo_log.cursor;
    cordon_undo_save(low, (const char *)(frame + 1) - (const char *)low);
    cordon_undo.saved_frame = (struct saved_frame){low, frame, {start, cordon_undo_log.cursor}};
    cordon_watch_return(frame);
}

/* Its own frame lies below all of its caller's. */
__attribute__((noinline)) static void save_frames_up_to(const struct frame *frame) { save_frame(THIS_FRAME + 1, frame); }

__attribute__((noinline)) enum resumption cordon_checkpoint(enum checkpoint_kind kind, struct frame *frame) {
    struct undo *undo = &cordon_undo;
    uint64_t current_arming = __atomic_load_n(&arming, __ATOMIC_ACQUIRE);
    int saved_errno = errno;
    if (!cordon_undo_wanted() || !(current_arming & 1) || !cordon_undo_begin()) return FIRST_TIME;
    undo->kind = kind;
    undo->checkpoint_frame = frame;
    undo->arming = current_arming;
    undo->repeatable = true;
    undo->attempt_at_checkpoint = undo->attempt;
    undo->locks_held_at_checkpoint = undo->locks_held;
    if (cordon_save_registers(&undo->registers)) {
        pthread_sigmask(SIG_SETMASK, &cordon_undo.signal_mask, NULL);
        cordon_unblock_fault_signals();
        cordon_watch_return(frame);
        errno = saved_errno;
        return cordon_undo.resumption;
    }
    save_frames_up_to(frame);
    return FIRST_TIME;
}

bool cordon_undo_is_loop(const struct frame *frame) {
    for (unsigned index = 0; index < cordon_undo.loop_frame_count; index++)
        if (cordon_undo.loop_frames[index] == frame) return cordon_undo.loop_returns[index] == frame->return_address;
    return false;
}

static void end_handler(void) { cordon_undo.owned = cordon_undo.owner_awaits_reply = cordon_undo.is_handler_shared = false; }

void cordon_undo_leave(struct frame *frame) {
    struct undo *undo = &cordon_undo;
    if (undo->pauses) return; /* A signal handler may run on a stack of its own. */
    bool expected = ~cordon_undo_log.inverted_top == (uintptr_t)&frame->return_address;
    bool logged = expected && is_clone(frame->return_address);
    if (!logged || cordon_undo_is_loop(frame->caller)) {
        if (!logged || undo->kind != AT_CLIENT || !undo->valid || undo->redo.replied) cordon_undo_commit();
        end_handler();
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

void cordon_undo_waiting(struct frame *frame) {
    struct undo *undo = &cordon_undo;
    end_handler();
    undo->has_refused = false;
    cordon_watch_return(NULL);
    for (undo->loop_frame_count = 0; undo->loop_frame_count < LOOP_FRAMES_MAX; frame = frame->caller) {
        undo->loop_frames[undo->loop_frame_count] = frame;
        undo->loop_returns[undo->loop_frame_count++] = frame->return_address;
        if (!is_clone(frame->return_address)) break;
    }
}

/* After a rewind it takes the checkpoint again, because this very block may need to grow further. */
void cordon_undo_allocating(void) {
    uint32_t origin = cordon_origin;
    struct enlargement enlargement;
    do enlargement = cordon_undo.enlargement;
    while (cordon_checkpoint(AT_ALLOCATION, THIS_FRAME->caller) != FIRST_TIME);
    cordon_undo.enlargement = enlargement;
    cordon_origin = origin;
}

bool cordon_prepare_rewind(void) {
    struct undo *undo = &cordon_undo;
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &undo->signal_mask);
    if (cordon_undo_open() && cordon_undo_log.cursor < cordon_undo_log.end &&
        undo->arming == __atomic_load_n(&arming, __ATOMIC_SEQ_CST) && cordon_retake_locks())
        return true;
    cordon_undo_abandon();
    pthread_sigmask(SIG_SETMASK, &undo->signal_mask, NULL);
    return false;
}

static _Noreturn void undo_and_resume(void) {
    cordon_undo_apply();
    cordon_withdraw_claims();
    cordon_stack_restore(cordon_undo.fresh_stack_end);
    cordon_restore_registers(&cordon_undo.registers);
}

void cordon_rewind(enum resumption resumption) {
    struct undo *undo = &cordon_undo;
    undo->resumption = resumption;
    undo->attempt = undo->attempt_at_checkpoint;
    undo->locks_held = undo->locks_held_at_checkpoint;
    cordon_run_on_stack(undo->memory + REPLIES_OFFSET, undo_and_resume);
}
