/* Decides how a stopped fault is contained. The first of these that is possible is taken:
 *
 * 1. Rewind to where the running handler read from its client or replied to it, and fail that call. Or rewind
 *    to the start of the program's hook, and let that recover.
 * 2. Let an access to a quarantined block go ahead, since nothing else uses that memory.
 * 3. Let the hook recover with nothing undone, if it agrees and no lock is in the way.
 * 4. Rewind, and run again with the allocation of the faulting object failing.
 * 5. Rewind to the last read although its handler has returned. That client may be innocent, but it would
 *    be lost anyway in the next step.
 * 6. End the process.
 *
 * journal/containment.md has the reasons. */
#include <sys/syscall.h>
#include <unistd.h>

#include "cordon_runtime.h"
#include "descriptors.h"
#include "undo.h"

enum { WORKER_ENDED_STATUS = 86, REFUSALS_MAX = 64 };

struct attempt {
    struct attempt *outer;
    int locks_held;
    struct registers registers;
};

/* The fault that a hook is recovering from. It cannot be on the stack, which is about to be abandoned. */
static __thread struct cordon_fault recovering;

void cordon_contain_enable(bool enabled) {
    /* Releases of locks are not counted meanwhile, so no checkpoint may outlast a change. */
    if (enabled != cordon_contain_enabled) cordon_undo_invalidate();
    __atomic_store_n(&cordon_contain_enabled, enabled, __ATOMIC_SEQ_CST);
}

static _Noreturn void end_worker(const struct cordon_fault *fault) {
    static const char message[] = "cordon: stopped a memory fault that could not be contained, so this process ends\n";
    cordon_live_contained(fault, CORDON_WORKER_ENDED);
    if (!is_connection(cordon_descriptor(STDERR_FILENO))) syscall(SYS_write, STDERR_FILENO, message, sizeof message - 1);
    _exit(WORKER_ENDED_STATUS);
}

static void drop_owner(void) {
    if (cordon_undo.owned) cordon_drop(cordon_undo.owner, cordon_undo.owner_input_ns);
}

static void try_rewinding(const struct cordon_fault *fault) {
    if (!cordon_prepare_rewind()) return;
    if (cordon_undo.kind == AT_ATTEMPT)
        recovering = *fault;
    else
        cordon_live_contained(fault, CORDON_REWOUND);
    cordon_rewind(RESUME_FAILING);
}

static void try_refusing_allocation(const struct cordon_fault *fault) {
    struct undo *undo = &cordon_undo;
    if (!fault->object || !undo->repeatable || !(*origin_word(fault->object) & origin_bit(fault->object))) return;
    if (fault->object == undo->refused_origin || undo->refusals++ >= REFUSALS_MAX || !cordon_prepare_rewind()) return;
    cordon_live_contained(fault, CORDON_REWOUND);
    drop_owner();
    undo->refused_origin = fault->object;
    cordon_rewind(RESUME_REPEATING);
}

static void try_abandoning_attempt(const struct cordon_fault *fault) {
    struct undo *undo = &cordon_undo;
    if (!undo->attempt || undo->pauses || undo->attempt->locks_held != undo->locks_held) return;
    recovering = *fault;
    cordon_undo_commit();
    cordon_stack_restore((const char *)undo->attempt);
    cordon_unblock_fault_signals();
    cordon_restore_registers(&undo->attempt->registers);
}

void cordon_contain(const struct cordon_fault *fault, bool intact) {
    const struct undo *undo = &cordon_undo;
    if (undo->kind == AT_ATTEMPT || (undo->kind == AT_CLIENT && undo->owned)) try_rewinding(fault);
    if (intact) {
        cordon_live_contained(fault, CORDON_QUARANTINED);
        /* The block's old contents must not reach the client. */
        drop_owner();
        return;
    }
    try_abandoning_attempt(fault);
    try_refusing_allocation(fault);
    if (undo->kind == AT_CLIENT) try_rewinding(fault);
    end_worker(fault);
}

/* Whether the open checkpoint is as good as a new one for the work that is about to start. */
static bool is_covered(void) {
    const struct undo *undo = &cordon_undo;
    bool blames_this_request = undo->kind == AT_ATTEMPT || (undo->kind == AT_CLIENT && undo->owned);
    return cordon_undo_open() && blames_this_request && cordon_undo_is_roomy();
}

/* It lies among the clones, so that a checkpoint taken inside `work` survives the return to it. */
__attribute__((section("cordon_clones"), noinline)) void cordon_attempt(void (*work)(void *),
                                                                        bool (*recover)(void *, bool), void *argument) {
    struct undo *undo = &cordon_undo;
    struct attempt attempt = {.outer = undo->attempt, .locks_held = undo->locks_held};
    bool abandoned = cordon_save_registers(&attempt.registers);
    if (abandoned || (!is_covered() && cordon_checkpoint(AT_ATTEMPT, THIS_FRAME) != FIRST_TIME)) {
        struct cordon_fault fault = recovering;
        cordon_undo.attempt = attempt.outer;
        if (!recover(argument, !abandoned)) end_worker(&fault);
        cordon_live_contained(&fault, CORDON_RECOVERED);
        cordon_undo_commit();
    } else {
        bool began = cordon_undo_open() && undo->kind == AT_ATTEMPT && undo->checkpoint_frame == THIS_FRAME;
        undo->attempt = &attempt;
        if (cordon_undo_open()) cordon_undo_call(work);
        work(argument);
        undo->attempt = attempt.outer;
        if (began && undo->kind == AT_ATTEMPT) cordon_undo_commit();
    }
    if ((uintptr_t)&THIS_FRAME->return_address >= ~cordon_undo_log.inverted_top) cordon_undo_leave(THIS_FRAME);
    __asm__ volatile(""); /* A tail call would give up the frame too early. */
}
