/* Moves an armed process between its two levels. An *alert* one checks everywhere. A *quiet* one checks only the functions
 * that have a named site or variable, and runs the quiet copies of the others. Both keep the same undo log, so a stopped
 * request ends the same way at either.
 *
 * A signature also covers its object at any other site. So a thread makes the process alert before it makes a block or a
 * variable that an overrun names, or frees a block that a use after free names. Running functions then go on in their checked
 * copies. That thread is *near* until it next waits or reads. The process becomes quiet again once no thread is near, and a
 * search has found no such object. `journal/decisions/quiet-level.md` has the rules that lost. */
#include <errno.h>
#include <stdatomic.h>

#include "../judge/judge.h"
#include "checks.h"
#include "cordon_undo.h"

/* A server that often makes a named object would otherwise spend its time on changing levels. */
enum { WAITS_BEFORE_CALMING = 64 };
/* A process counts as slow once it has been alert for this many more waits than it has been quiet. */
enum { SLOW_WAITS = 256 };

volatile enum cordon_level cordon_level;
static _Atomic unsigned near_threads, waits_left;
/* What has happened since the last attempt to become quiet. */
static _Atomic bool has_new_names, has_neared, needs_whole_search;
/* The origin of a named block that has been freed. A pointer to that may be anywhere, for good. */
static _Atomic uint32_t freed_origin;
static __thread bool is_near;
/* The key that last made or kept the process alert. Threads may miscount the waits. */
static volatile uint64_t slowing_key;
static volatile unsigned slow_waits;

/* Units are often added by the hundred, so the gates are worked out only at the next wait. */
void cordon_levels_reset(void) {
    const bool may_calm = cordon_mode && !(cordon_mode & WATCHES_EVERYTHING);
    if (cordon_level == CORDON_LEVEL_QUIET) cordon_set_gates(0, CORDON_GATE_ALERT);
    has_new_names = may_calm;
    waits_left = slow_waits = slowing_key = 0;
    /* A detector has marked the blocks that it has freed, whether or not a signature named them then. */
    static bool was_detector;
    was_detector |= cordon_mode & WATCHES_EVERYTHING;
    if (!(cordon_mode & MAY_HOLD_LONG)) freed_origin = 0;
    else if (was_detector && !freed_origin) freed_origin = HELD_ANNEX_ORIGIN << CORDON_ORIGIN_SHIFT;
    cordon_level = may_calm ? CORDON_LEVEL_ALERT : CORDON_LEVEL_FIXED;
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

static void rise(void) {
    if (cordon_level != CORDON_LEVEL_QUIET) return;
    cordon_set_gates(CORDON_GATE_NAMED, CORDON_GATE_ALERT);
    cordon_level = CORDON_LEVEL_ALERT;
}

static __attribute__((noinline)) COLD_ENTRY void come_near(void) {
    cordon_thread_attach();
    is_near = true;
    near_threads++;
    has_neared = true;
    waits_left = WAITS_BEFORE_CALMING;
    if (cordon_level >= CORDON_LEVEL_CALMING) with_lock(rise);
}

void cordon_levels_rise(uint64_t key) {
    if (LIKELY(is_near) || cordon_mode & WATCHES_EVERYTHING) return;
    if (key && cordon_level != CORDON_LEVEL_FIXED) slowing_key = key;
    come_near();
}

void cordon_levels_rise_and_search(void) {
    cordon_levels_rise(0);
    needs_whole_search = true;
}

void cordon_levels_note_freed(uint32_t origin) {
    if (!freed_origin) freed_origin = origin;
    cordon_levels_rise(0);
}

void cordon_levels_leave(void) {
    if (is_near) near_threads--;
    is_near = false;
}

void cordon_levels_forked(void) { near_threads = is_near; }

static void plan(void) {
    if (!atomic_exchange(&has_new_names, false)) return;
    if ((slowing_key = cordon_find_lasting_key())) return (void)(cordon_level = CORDON_LEVEL_FIXED);
    cordon_name_gates();
    cordon_search_blocks_again(true);
}

static bool has_no_named_object(void) {
    if (atomic_exchange(&has_neared, false)) cordon_search_blocks_again(false);
    /* A thread that is still near may make its object behind the search. */
    if (near_threads) return has_neared = true, false;
    if (atomic_exchange(&needs_whole_search, false)) cordon_search_blocks_again(true);
    uint64_t key = cordon_find_named_variable();
    if (!key && !is_marking() && cordon_search_blocks(&key)) return true;
    if (key) slowing_key = key;
    if (key || is_marking()) waits_left = WAITS_BEFORE_CALMING;
    return false;
}

static void calm(void) {
    if (cordon_level != CORDON_LEVEL_ALERT || has_new_names || !has_no_named_object()) return;
    /* Either this sees a thread that has come near, or that thread sees this level and waits for the lock. */
    cordon_level = CORDON_LEVEL_CALMING;
    atomic_thread_fence(memory_order_seq_cst);
    if (near_threads || has_neared || freed_origin) return (void)(cordon_level = CORDON_LEVEL_ALERT);
    cordon_set_gates(CORDON_GATE_NAMED, 0);
    cordon_level = CORDON_LEVEL_QUIET;
}

/* The sidecar takes the key out again every few seconds, so it outlasts neither its cause nor this process. */
static void count_slow_wait(void) {
    const uint64_t key = freed_origin ? origin_key(freed_origin) : slowing_key;
    if (!key) return;
    if (slow_waits < SLOW_WAITS) slow_waits++;
    else if (cordon_mailbox && !cordon_mailbox->slowing_key) cordon_mailbox->slowing_key = key;
}

void cordon_levels_wait(void) {
    if (LIKELY(cordon_level == CORDON_LEVEL_QUIET)) {
        const unsigned waits = slow_waits;
        if (waits) slow_waits = waits - 1;
        return;
    }
    /* A rewind could bring a freed block back. */
    if (cordon_undo_open()) return;
    cordon_levels_leave();
    if (cordon_mode && !(cordon_mode & WATCHES_EVERYTHING)) count_slow_wait();
    if (cordon_level != CORDON_LEVEL_ALERT) return;
    const unsigned left = waits_left;
    if (has_new_names) with_lock(plan);
    else if (left) waits_left = left - 1;
    else if (!near_threads && !freed_origin) with_lock(calm);
}
