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

#include "checks.h"
#include "cordon_undo.h"

/* A server that often makes a named object would otherwise spend its time on changing levels. */
enum { WAITS_BEFORE_CALMING = 64 };

volatile enum cordon_level cordon_level;
static _Atomic unsigned near_threads, waits_left;
/* What has happened since the last attempt to become quiet. */
static _Atomic bool has_new_names, has_neared, needs_whole_search;
/* The origin of a named block that has been freed. A pointer to that may be anywhere, for good. */
static _Atomic uint32_t freed_origin;
static __thread bool is_near;

/* Units are often added by the hundred, so the gates are worked out only at the next wait. */
void cordon_levels_reset(void) {
    const bool may_calm = cordon_mode && !(cordon_mode & WATCHES_EVERYTHING);
    if (cordon_level == CORDON_LEVEL_QUIET) cordon_set_gates(0, CORDON_GATE_ALERT);
    has_new_names = may_calm;
    waits_left = 0;
    if (freed_origin && !is_held_long(freed_origin)) freed_origin = 0;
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

void cordon_levels_rise(void) {
    if (UNLIKELY(!is_near) && !(cordon_mode & WATCHES_EVERYTHING)) come_near();
}

void cordon_levels_rise_and_search(void) {
    cordon_levels_rise();
    needs_whole_search = true;
}

void cordon_levels_note_freed(uint32_t origin) {
    if (!freed_origin) freed_origin = origin;
    cordon_levels_rise();
}

void cordon_levels_leave(void) {
    if (is_near) near_threads--;
    is_near = false;
}

void cordon_levels_forked(void) { near_threads = is_near; }

static void plan(void) {
    if (!atomic_exchange(&has_new_names, false)) return;
    if (cordon_find_lasting_key()) return (void)(cordon_level = CORDON_LEVEL_FIXED);
    cordon_name_gates();
    cordon_search_blocks_again(true);
}

static bool has_no_named_object(void) {
    if (atomic_exchange(&has_neared, false)) cordon_search_blocks_again(false);
    /* A thread that is still near may make its object behind the search. */
    if (near_threads) return has_neared = true, false;
    if (atomic_exchange(&needs_whole_search, false)) cordon_search_blocks_again(true);
    const enum block_search found = is_marking() || cordon_has_named_variable() ? NAMED_BLOCK_FOUND : cordon_search_blocks();
    if (found == NAMED_BLOCK_FOUND) waits_left = WAITS_BEFORE_CALMING;
    return found == NO_NAMED_BLOCK;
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

void cordon_levels_wait(void) {
    /* A rewind could bring a freed block back. */
    if (LIKELY(cordon_level == CORDON_LEVEL_QUIET) || cordon_undo_open()) return;
    cordon_levels_leave();
    if (cordon_level != CORDON_LEVEL_ALERT) return;
    const unsigned left = waits_left;
    if (has_new_names) with_lock(plan);
    else if (left) waits_left = left - 1;
    else if (!near_threads && !freed_origin) with_lock(calm);
}
