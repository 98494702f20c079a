/* Moves an armed server that was compiled with `-fcordon-quiet` between its two levels. An *alert* server checks and logs
 * everywhere, as any other armed server does. A *quiet* one runs plain code, except in the functions that nearness.c finds.
 *
 * A thread that enters such a function, or returns to it from a wait, makes the whole process alert, and is *near* until it
 * next waits for events or for a job. The process becomes quiet at a wait for events if no thread is near, and no named object
 * exists. So every named site runs checked, and so does every use of a named object.
 * `journal/decisions/quiet-level.md` says what is lost. */
#include <errno.h>
#include <stdatomic.h>
#include <string.h>
#include <time.h>

#include "checks.h"
#include "cordon_upcalls.h"

enum {
    /* A server that nears a bug in most turns of its loop would otherwise change its level twice in each. */
    WAITS_AFTER_NEARING = 2,
    WAITS_AFTER_REFUSAL = 64,
    /* Only the first attack of a series then finds the server quiet. */
    SECONDS_AFTER_STOP = 60,
};

/* A server that is dormant, or can never be quiet under its signatures, is FIXED. */
static _Atomic enum { FIXED, ALERT, CALMING, QUIET } level;
static _Atomic unsigned near_threads, waits_left;
/* What has happened since the last attempt to become quiet. */
static _Atomic bool has_new_names, has_neared, has_stopped, has_renamed_block;
/* A pointer to it may be anywhere, for good. */
static _Atomic bool has_freed_named_block;
static time_t alert_until;
static __thread bool is_near;

static void set_gates(uint8_t kept, uint8_t added) {
    for (const struct cordon_gates *list = cordon_gates; list; list = list->next) {
        uint8_t *gates = list->gates;
        for (size_t at = 0, count = list->count; at < count; at++) gates[at] = (gates[at] & kept) | added;
    }
}

static void set_alert(bool is_alert) {
    set_gates(CORDON_GATE_NEAR | CORDON_GATE_CHECKED, is_alert ? CORDON_GATE_ALERT : 0);
    for (const struct cordon_unit *unit = cordon_units; unit; unit = unit->next) *unit->armed = is_alert;
}

/* Units are often added by the hundred, so every function only counts as near until the first of them asks. */
void cordon_levels_reset(void) {
    if (!cordon_gates) return;
    const bool may_calm = cordon_mode && !(cordon_mode & WATCHES_EVERYTHING);
    has_new_names = may_calm;
    set_gates(0, (cordon_mode ? CORDON_GATE_ALERT : 0) | (may_calm ? CORDON_GATE_NEAR : 0));
    if (level == QUIET && cordon_mode) set_alert(true), cordon_undo_arming(true);
    waits_left = 0;
    if (!cordon_mode) has_freed_named_block = false;
    level = may_calm ? ALERT : FIXED;
}

static __attribute__((noinline)) void with_lock(void change(void)) {
    if (cordon_is_arming) return;
    const int saved_errno = errno;
    const uint64_t signals = hold_signals();
    lock(&cordon_units_lock);
    change();
    unlock(&cordon_units_lock);
    release_signals(signals);
    errno = saved_errno;
}

/* Other threads trust their gates once the flag is clear, so it is cleared last. */
static void plan(void) {
    if (!has_new_names) return;
    if (cordon_gates_cover_names()) {
        cordon_find_near();
        cordon_search_blocks_again(true);
    } else {
        set_gates(0, CORDON_GATE_ALERT);
        level = FIXED;
    }
    has_new_names = false;
}

static void rise(void) {
    if (level != QUIET) return;
    set_alert(true);
    cordon_undo_arming(true);
    level = ALERT;
}

static __attribute__((noinline)) COLD_ENTRY void come_near(void) {
    cordon_thread_attach();
    is_near = true;
    near_threads++;
    has_neared = true;
    waits_left = WAITS_AFTER_NEARING;
    if (level >= CALMING) with_lock(rise);
}

static __attribute__((noinline)) COLD_ENTRY void plan_now(void) { with_lock(plan); }

/* Checked code calls this if its function's gate has CORDON_GATE_NEAR. */
COLD_ENTRY void cordon_check_near(const volatile uint8_t *gate) {
    if (UNLIKELY(has_new_names)) plan_now();
    if (UNLIKELY(!is_near) && *gate & CORDON_GATE_NEAR) come_near();
}

/* The same for CORDON_GATE_CHECKED. The allocation that follows can then take a checkpoint. */
COLD_ENTRY void cordon_check_origin(const volatile uint8_t *gate) {
    (void)gate;
    if (UNLIKELY(*origin_roles(cordon_origin) & (NAMED_FOR_BOUNDS | NAMED_FOR_FREED)) && !is_near) come_near();
}

/* Compiled code calls this before a hook whose work will call `callee`. pass/copies.cpp writes these bytes. */
void cordon_check_work(const uint8_t *callee) {
    if (level == FIXED || is_near || !cordon_is_compiled((const char *)callee)) return;
    if (!memcmp(callee, "\xf3\x0f\x1e\xfa", 4)) callee += 4;
    int32_t distance;
    memcpy(&distance, callee + 2, sizeof distance);
    if (callee[0] == 0x80 && callee[1] == 0x3d && callee[7 + distance] & (CORDON_GATE_NEAR | CORDON_GATE_CHECKED)) come_near();
}

void cordon_levels_leave(void) {
    if (is_near) near_threads--;
    is_near = false;
}

void cordon_levels_forked(void) { near_threads = is_near; }

void cordon_levels_note(enum cordon_level_event event) {
    if (!cordon_gates) return;
    *(event == CORDON_FAULT_STOPPED ? &has_stopped : event == CORDON_BLOCK_RENAMED ? &has_renamed_block : &has_freed_named_block) = true;
    if (!is_near) come_near();
}

static time_t seconds_now(void) {
    struct timespec now = {0};
    syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &now);
    return now.tv_sec;
}

static bool may_be_quiet(void) {
    const bool was_stopped = atomic_exchange(&has_stopped, false);
    if (was_stopped) alert_until = seconds_now() + SECONDS_AFTER_STOP;
    /* A rewind can bring a freed block back. */
    if (was_stopped | atomic_exchange(&has_renamed_block, false)) cordon_search_blocks_again(true);
    if (atomic_exchange(&has_neared, false)) cordon_search_blocks_again(false);
    if (alert_until && seconds_now() >= alert_until) alert_until = 0;
    const bool must_stay = alert_until || is_marking() || cordon_has_named_variable();
    const enum block_search found = must_stay ? NAMED_BLOCK_FOUND : cordon_search_blocks();
    if (found == NAMED_BLOCK_FOUND) waits_left = WAITS_AFTER_REFUSAL;
    return found == NO_NAMED_BLOCK;
}

static void calm(void) {
    if (level != ALERT || has_new_names || near_threads || !may_be_quiet()) return;
    /* Either this sees a thread that has come near, or that thread sees this level and waits for the lock. */
    level = CALMING;
    if (near_threads || has_neared || has_freed_named_block) return (void)(level = ALERT);
    cordon_undo_arming(false);
    set_alert(false);
    level = QUIET;
}

void cordon_levels_wait(void) {
    cordon_levels_leave();
    if (LIKELY(level != ALERT)) return;
    const unsigned left = waits_left;
    if (has_new_names) with_lock(plan);
    else if (left) waits_left = left - 1;
    else if (!near_threads && !has_freed_named_block) with_lock(calm);
}
