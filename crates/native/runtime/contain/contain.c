/* Decides how a stopped fault is contained. The first of these that is possible is taken:
 *
 * 1. Rewind to where the running handler read from its client, and fail that call. Or rewind
 *    to the start of the program's hook, and let that recover. If earlier requests in the same read have been
 *    answered, redo.c may run them again. If the work may be another client's, it finds the one to drop.
 *    Or abandon the hook's work with nothing undone, or end a worker that has one client, if the owner has asked for that.
 * 2. Let an access to a quarantined block go ahead, since nothing else uses that memory. That excludes a read
 *    whose bytes the program could pass on.
 * 3. Rewind to before the overrun block was allocated, and run again with a block that is large enough. Or
 *    enlarge the overrun array, if it is on the stack with room after it.
 * 4. Let the hook recover with nothing undone, if it agrees and no lock is in the way. Or let a write end
 *    in its variable's padding.
 * 5. Fail the attack's own reply, a read that cannot be searched, or a back end's. That peer may be innocent, but it would
 *    be lost anyway in the last step.
 * 6. Rewind, and run again with the latest allocation failing, so that the program gives up the request itself.
 *    Or let a read end in a global's padding, or a write in a heap block's. Or skip a store through null in a teardown.
 * 7. End the process.
 *
 * journal/decisions/containment.md has the reasons. */
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "../base/next.h"
#include "../record/descriptors.h"
#include "cordon_runtime.h"
#include "undo.h"

enum { WORKER_ENDED_STATUS = 86, ENLARGEMENT_BYTES_MIN = 1024, ENLARGEMENT_BYTES_MAX = 8 << 20 };

struct attempt {
    struct attempt *outer;
    int locks_held;
    /* Locks that dormant code takes are not counted, so work that began there is abandoned only as a late resort. */
    bool began_armed, may_stop;
    struct registers registers;
};

/* The fault that a hook or the program is recovering from. It cannot be on the stack, which is about to be abandoned. */
static __thread struct cordon_fault recovering;

static bool is_resting;

void cordon_contain_rest(void) {
    cordon_contain_enable(false);
    __atomic_store_n(&is_resting, true, __ATOMIC_SEQ_CST);
    /* Another thread may have loaded a library meanwhile. */
    if (cordon_is_armed()) cordon_contain_wake();
}

void cordon_contain_wake(void) {
    if (__atomic_load_n(&is_resting, __ATOMIC_SEQ_CST)) cordon_contain_enable(true);
}

void cordon_contain_enable(bool enabled) {
    is_resting = false;
    /* Releases of locks are not counted meanwhile, so no checkpoint may outlast a change. */
    if (enabled != cordon_contain_enabled) cordon_undo_invalidate();
    if (enabled) cordon_allow_redos();
    __atomic_store_n(&cordon_contain_enabled, enabled, __ATOMIC_SEQ_CST);
}

void cordon_end_worker(const struct cordon_fault *fault) { cordon_end_worker_with(fault, false); }

void cordon_end_worker_with(const struct cordon_fault *fault, bool retires) {
    static const char message[] = "cordon: stopped a memory fault that could not be contained, so this process ends\n";
    cordon_note_containment(fault, CORDON_WORKER_ENDED);
    if (!is_connection(cordon_descriptor(STDERR_FILENO))) syscall(SYS_write, STDERR_FILENO, message, sizeof message - 1);
    _exit(retires ? 0 : WORKER_ENDED_STATUS);
}

/* A loop that has answered its client may have gone on to other work. The next reply will show whose that is. */
static void drop_owner(void) {
    const bool may_have_gone_on = owner()->is_awaited || (owner()->tie == IN_LOOP && !owner()->awaits_reply);
    if (may_have_gone_on && owner()->verdict == UNJUDGED) cordon_set_verdict(SUSPECTED);
    if (has_owner() && owner()->verdict != UNJUDGED) cordon_serving.is_redone = true;
    cordon_serving.runs_on = true;
    cordon_drop_owner();
    cordon_stop_dedicated_worker();
}

/* With no client to go by, all the uses of one freed block are one attack. */
static __thread const char *passed_block;
/* So is its release after a stop, as when the attacker's connection is cleared up. No request runs on then. */
static __thread const char *stopped_block, *released_block;

static const char *unowned_freed_block(const struct cordon_fault *fault) {
    return fault->kind == CORDON_FREED && !has_owner() ? cordon_misused : NULL;
}

bool cordon_continues_attack(const struct cordon_fault *fault) {
    if (cordon_serving.is_redone || cordon_serving.runs_on) return true;
    if (released_block && released_block == stopped_block && !has_owner()) return true;
    return cordon_is_serving_dropped() || (passed_block && passed_block == unowned_freed_block(fault));
}

/* The access touches memory that nothing else uses. What it reads there must not reach the client. */
static void let_pass(const struct cordon_fault *fault) {
    cordon_try_ending_worker(fault);
    cordon_note_containment(fault, CORDON_RAN_ON);
    passed_block = unowned_freed_block(fault);
    drop_owner();
}

static void try_rewinding(const struct cordon_fault *fault) {
    if (cordon_undo.checkpoint.kind == AT_READ && has_role(owner()->descriptor, ROLE_BACK_END) && !cordon_may_fail_back_end()) return;
    if (!cordon_prepare_rewind()) return;
    if (cordon_undo.checkpoint.kind == AT_BACK_END) drop_owner();
    if (cordon_undo.checkpoint.kind == AT_ATTEMPT)
        recovering = *fault;
    else
        cordon_note_containment(fault, CORDON_REWOUND);
    cordon_rewind(RESUME_FAILING);
}

/* A loop overruns by one element at first, so the block grows further each time that the fault recurs. Earlier
 * sites stay enlarged, or two could take turns for ever. */
static void try_enlarging_object(const struct cordon_fault *fault) {
    struct undo *undo = &cordon_undo;
    if (fault->kind != CORDON_BOUNDS || !fault->object || fault->extent > ENLARGEMENT_BYTES_MAX) return;
    if (!undo->repeatable || !(*origin_word(fault->object) & origin_bit(fault->object))) return;
    if (cordon_log.enlargement.refusal_count || cordon_log.enlargement.is_refusal_futile) return;
    if (undo->checkpoint.kind == AT_REPLY && cordon_undo_has_stored_to(cordon_is_shared_memory)) return;
    size_t bytes = 4 * cordon_log.enlargement.bytes + fault->extent + ENLARGEMENT_BYTES_MIN;
    if (bytes > ENLARGEMENT_BYTES_MAX || !cordon_prepare_rewind()) return;
    cordon_note_containment(fault, CORDON_RAN_ON);
    drop_owner();
    uint64_t earlier = cordon_log.enlargement.earlier_origins;
    if (cordon_log.enlargement.bytes && cordon_log.enlargement.origin != fault->object) earlier |= origin_bit(cordon_log.enlargement.origin);
    cordon_log.enlargement = (struct enlargement){fault->object, bytes, earlier};
    cordon_rewind(RESUME_REPEATING);
}

/* An allocation whose failure has not helped may have been another client's. */
static void try_withdrawing_refusals(void) {
    struct undo *undo = &cordon_undo;
    if (!cordon_log.enlargement.refusal_count || !undo->repeatable || !cordon_prepare_rewind()) return;
    cordon_log.enlargement = (struct enlargement){.is_refusal_futile = true};
    cordon_log.has_refused = false;
    cordon_serving.is_redone = true;
    cordon_rewind(RESUME_REPEATING);
}

/* The program may try that allocation again, or go on to another attack. So there may be several refusals. */
static void try_refusing_allocation(const struct cordon_fault *fault) {
    struct undo *undo = &cordon_undo;
    unsigned count = cordon_log.enlargement.refusal_count;
    if (!undo->repeatable || !cordon_log.latest_allocation || cordon_log.enlargement.is_refusal_futile) return;
    if (undo->checkpoint.kind == AT_REPLY || owner()->has_replied) return;
    if (count == REFUSALS_MAX || (count && cordon_log.refusals[count - 1] == cordon_log.latest_allocation)) return try_withdrawing_refusals();
    /* The allocation may belong to acknowledged work, which would outlast this process. */
    if (undo->checkpoint.kind != AT_READ && cordon_undo_has_stored_to(cordon_is_shared_memory)) return try_withdrawing_refusals();
    if (!cordon_prepare_rewind()) return;
    /* Nothing makes the program give up the request. */
    cordon_note_containment(fault, CORDON_RAN_ON);
    drop_owner();
    recovering = *fault;
    cordon_log.refusals[cordon_log.enlargement.refusal_count++] = cordon_log.latest_allocation;
    cordon_rewind(RESUME_REPEATING);
}

void cordon_undo_failing(void) {
    if (!cordon_log.has_refused) return;
    try_withdrawing_refusals();
    cordon_end_worker(&recovering);
}

/* A library may give up too, as libstdc++ does if nobody catches `std::bad_alloc`. */
WRAPPER void abort(void) {
    cordon_undo_abandon();
    cordon_undo_failing();
    NEXT(abort)();
}

/* The cause of a wild access may be an allocation that containment has made fail. */
static void suspect_refusal(const struct cordon_fault *fault) {
    if (cordon_log.has_refused && fault->site != recovering.site && !cordon_tolerates(fault)) cordon_undo_failing();
}

static void try_abandoning_attempt(const struct cordon_fault *fault) {
    struct undo *undo = &cordon_undo;
    if (!undo->attempt || cordon_log.pauses || undo->attempt->locks_held != cordon_holdings()->count) return;
    recovering = *fault;
    cordon_undo_commit();
    cordon_stack_restore((const char *)undo->attempt);
    if (undo->crash_mask) pthread_sigmask(SIG_SETMASK, undo->crash_mask, NULL);
    undo->crash_mask = NULL;
    cordon_restore_registers(&undo->attempt->registers);
}

/* A client whose signature has just been lifted must not be dropped. */
static bool is_absorbed(const struct cordon_fault *fault, bool is_last_resort) {
    return !cordon_is_wound_down() && cordon_padding_absorbs(fault, is_last_resort);
}

/* A program may ask a back end again if its connection breaks, and so meet the fault again and again. Or other clients may share
 * that connection. So every second fault runs on, unless the last failure has shown neither. */
static void spare_back_end_in_turn(const struct cordon_fault *fault) {
    static __thread uint64_t last_site;
    struct undo *undo = &cordon_undo;
    if (!cordon_log.valid || undo->checkpoint.kind != AT_READ || owner()->verdict != UNJUDGED || !has_role(owner()->descriptor, ROLE_BACK_END)) return;
    const bool spares = last_site == fault->site && !cordon_failure_cost_only_asker();
    if (spares) cordon_set_verdict(CLEARED);
    last_site = spares ? 0 : fault->site;
}

static void try_failing_last_reader(const struct cordon_fault *fault) {
    if (!cordon_is_owner_certain()) cordon_try_clearing(fault);
    try_rewinding(fault);
}

static void try_failing_read(const struct cordon_fault *fault) {
    const struct undo *undo = &cordon_undo;
    if (undo->checkpoint.kind == AT_ATTEMPT) try_rewinding(fault);
    if (undo->checkpoint.kind != AT_READ || owner()->verdict != UNJUDGED) return;
    /* A datagram may need no reply, so a program that has looked for the next one may have gone on to other work. */
    const bool has_looked_further = cordon_redo.has_drained && has_role(owner()->descriptor, ROLE_DATAGRAM);
    if (cordon_batch_count() || !cordon_is_owner_certain() || has_looked_further) cordon_try_blaming(fault);
    if (!cordon_batch_count() && has_owner() && !owner()->is_handler_shared) try_failing_last_reader(fault);
}

/* A program that is told that its reply has failed skips the work which that reply has acknowledged. That is harmless
 * only if the search has shown the answered request to be the attack. To all others, the write might really have failed. */
static void try_failing_reply(const struct cordon_fault *fault) {
    const struct checkpoint *checkpoint = &cordon_undo.checkpoint;
    if (checkpoint->kind != AT_REPLY || !checkpoint->answers_attack) return;
    if (!has_owner() || owner()->is_handler_shared || cordon_has_returned_to_loop()) return;
    if (!cordon_undo_has_stored_to(cordon_undo_is_lasting)) try_rewinding(fault);
}

static void contain(const struct cordon_fault *fault, bool intact) {
    const struct undo *undo = &cordon_undo;
    cordon_expect_faults();
    if (cordon_write_state == CORDON_WRITTEN_IN_PADDING) return let_pass(fault);
    if (cordon_write_state == CORDON_WRITTEN_BEYOND) cordon_end_worker(fault);
    cordon_try_redoing(fault, intact);
    if (intact && cordon_redo.replied && cordon_cut_dangling(fault)) return cordon_undo_commit(), let_pass(fault);
    cordon_redo_forget_read();
    spare_back_end_in_turn(fault);
    try_failing_read(fault);
    if (undo->attempt && undo->attempt->may_stop) try_abandoning_attempt(fault);
    cordon_try_ending_worker(fault);
    if (intact && cordon_cut_dangling(fault)) return let_pass(fault);
    try_enlarging_object(fault);
    if (fault->kind == CORDON_BOUNDS && cordon_stack_enlarge()) return let_pass(fault);
    try_abandoning_attempt(fault);
    if (is_absorbed(fault, false)) return let_pass(fault);
    bool has_one_read = undo->checkpoint.kind == AT_READ && !cordon_batch_count();
    try_failing_reply(fault);
    if (has_one_read && owner()->verdict == UNJUDGED) try_failing_last_reader(fault);
    if (undo->checkpoint.kind == AT_BACK_END && !owner()->is_dropped) try_rewinding(fault);
    try_refusing_allocation(fault);
    if (is_absorbed(fault, true)) return let_pass(fault);
    /* One byte of that input may have been enough. */
    if (has_one_read) try_rewinding(fault);
    if (cordon_start_skipping()) return let_pass(fault);
    /* The last signature may have been lifted since the fault was judged, and the checkpoint given up with it. */
    if (!cordon_is_wound_down()) cordon_end_worker(fault);
}

/* An abort is only ever undone back to its request's read, so the request has changed nothing outside. If it has looked at a
 * file or may have looked at shared memory, it may have found damage there. It then goes ahead, to save the program's data. */
static void contain_abort(const struct cordon_fault *fault) {
    cordon_expect_faults();
    if (cordon_redo.stage != REDO_IDLE || (!cordon_undo.has_looked_outside && !cordon_has_shared_memory())) {
        cordon_try_redoing(fault, false);
        cordon_redo_forget_read();
        try_failing_read(fault);
        if (cordon_undo.checkpoint.kind == AT_READ && !cordon_batch_count() && owner()->verdict == UNJUDGED) try_failing_last_reader(fault);
    }
    cordon_note_containment(fault, CORDON_WORKER_ENDED);
}

bool cordon_on_fault(const struct cordon_fault *fault, bool intact) {
    released_block = __atomic_exchange_n(&cordon_released, NULL, __ATOMIC_RELAXED);
    if (__atomic_exchange_n(&cordon_skips_function, false, __ATOMIC_RELAXED) && cordon_may_owe_unlock()) intact = false;
    if (cordon_is_skipped(fault)) return true;
    if (fault->kind == CORDON_WILD) suspect_refusal(fault);
    const enum cordon_decision decision = cordon_judge(fault);
    cordon_may_recover = false;
    /* A signature for unwritten bytes has the allocator clear them, and stops no request. */
    if (decision == CORDON_PROCEED || fault->kind == CORDON_UNWRITTEN) return false;
    cordon_levels_rise_and_search();
    cordon_note_stop(fault, decision);
    if (fault->kind == CORDON_FREED) stopped_block = released_block ?: cordon_misused;
    fault->kind == CORDON_ABORT ? contain_abort(fault) : contain(fault, intact);
    return true;
}

/* Whether the open checkpoint is as good as a new one for the work that is about to start. If the search then finds
 * that the work is not the reader's, it clears that client, and the last run takes a checkpoint here. */
static bool is_covered(void) {
    const struct undo *undo = &cordon_undo;
    if (!cordon_undo_open() || cordon_redo_is_unseen()) return cordon_undo_open();
    return undo->checkpoint.kind == AT_READ && owner()->tie == IN_HANDLER && !owner()->is_handler_shared &&
           owner()->verdict == UNJUDGED && cordon_redo.input_bytes && undo->repeatable && !cordon_redo.replied && cordon_undo_is_roomy();
}

/* It lies among the clones, so that a checkpoint taken inside `work` survives the return to it. */
__attribute__((section("cordon_clones"), noinline)) void cordon_attempt(void (*work)(void *),
                                                                        bool (*recover)(void *, bool), void *argument) {
    struct undo *undo = &cordon_undo;
    struct attempt attempt = {.outer = undo->attempt, .locks_held = cordon_holdings()->count, .began_armed = cordon_contain_enabled};
    bool abandoned = cordon_save_registers(&attempt.registers);
    if (abandoned || (!is_covered() && cordon_checkpoint(AT_ATTEMPT, THIS_FRAME) != FIRST_TIME)) {
        struct cordon_fault fault = recovering;
        cordon_undo.attempt = attempt.outer;
        if (!recover(argument, !abandoned)) cordon_end_worker(&fault);
        cordon_note_containment(&fault, CORDON_RECOVERED);
        cordon_undo_commit();
    } else {
        bool began = cordon_undo_open() && undo->checkpoint.kind == AT_ATTEMPT && undo->checkpoint.frame == THIS_FRAME;
        undo->attempt = &attempt;
        if (cordon_undo_open()) cordon_undo_call(work);
        work(argument);
        undo->attempt = attempt.outer;
        if (began && undo->checkpoint.kind == AT_ATTEMPT) cordon_undo_commit();
    }
    if (!undo->attempt) cordon_end_request();
    if ((uintptr_t)&THIS_FRAME->return_address >= ~cordon_undo_log.inverted_top) cordon_undo_leave(THIS_FRAME);
    __asm__ volatile(""); /* A tail call would give up the frame too early. */
}

void cordon_may_stop(bool may_stop) {
    struct attempt *attempt = cordon_undo.attempt;
    if (!attempt) return;
    cordon_undo_save(&attempt->may_stop, sizeof attempt->may_stop);
    attempt->may_stop = may_stop && attempt->began_armed;
}
