/* Finds out whether another thread has seen a change to an atomic or volatile variable, which no rewind may then undo.
 *
 * A thread is counted in the variable's cell from just before its change until the commit or the rewind. Others look at
 * that cell after each use of the variable, and count a *sighting* there if it has writers. A rewind first freezes its
 * cells, and goes ahead only if they have had no sighting. A thread that meets a frozen cell waits, and loads again. */
#include <sched.h>
#include <string.h>
#include <sys/single_threaded.h>

#include "locks.h"

enum { CELL_BITS = 17, SHOWN_MAX = 1 << 15, HANDLERS_MAX = 8, REWIND_WAIT_MS_MAX = 1000, ADDITION_WAIT_NS_MAX = 10000000, TIME_PER_WAIT = 16 };

union cell {
    uint64_t word;
    struct {
        uint64_t writers : 14, searchers : 9, rewinders : 9, sightings : 32;
    };
};
#define ONE(field) ((union cell){.field = 1}.word)

/* Variables that share a cell can only make a thread wait, or a rewind fail. */
static uint64_t cells[1 << CELL_BITS];
/* It grows after each rewind that has changed such a variable. */
static uint64_t rewinds;
/* A signal's handler, which pauses the log, must not take the news from the load that it has interrupted. */
static __thread uint64_t known_rewinds[HANDLERS_MAX];
/* How many cells the thread is counted in. */
static __thread unsigned shown_count;
/* How many threads others may be waiting for. */
static unsigned freezers;

/* The cell of a variable that the thread has changed since the log began. */
struct shown {
    uint32_t cell;
    uint32_t share;     /* What the thread has added to the cell. */
    uint32_t sightings; /* The cell's count, if no other thread has used the variable since. */
};

/* A sparse set: a place counts only if the member there names the same cell, so nothing is ever cleared. */
struct shown_set {
    uint16_t places[1 << CELL_BITS];
    struct shown members[SHOWN_MAX];
};
_Static_assert(sizeof(struct shown_set) == SHOWN_BYTES, "the set has its own part of the log's memory");

static struct shown_set *own_set(void) { return (struct shown_set *)(cordon_log.memory + SHOWN_OFFSET); }
#define EACH_SHOWN(it) struct shown *it = own_set()->members; (it) < own_set()->members + shown_count; (it)++

static uint32_t cell_of(const void *variable, enum change change) {
    return ((uintptr_t)variable * 0x9e3779b97f4a7c15 >> (64 - CELL_BITS) & ~1U) | change;
}

static union cell add_to(uint32_t cell, uint64_t amount) { return (union cell){__atomic_add_fetch(&cells[cell], amount, __ATOMIC_SEQ_CST)}; }

/* The threads that would thaw the cells do not exist in a child. */
static void start_child(void) {
    if (!freezers) return;
    cordon_undo_abandon();
    memset(cells, 0, sizeof cells);
    freezers = shown_count = 0;
}

__attribute__((constructor(101))) static void start_sightings(void) { pthread_atfork(NULL, NULL, start_child); }

static struct shown *find(uint32_t cell) {
    if (!shown_count) return NULL;
    const unsigned place = own_set()->places[cell];
    return place < shown_count && own_set()->members[place].cell == cell ? &own_set()->members[place] : NULL;
}

static union cell set_share(struct shown *shown, uint64_t share) {
    if (share > ONE(writers)) __atomic_add_fetch(&freezers, 1, __ATOMIC_SEQ_CST);
    union cell cell = add_to(shown->cell, share - shown->share);
    if (shown->share > ONE(writers)) __atomic_sub_fetch(&freezers, 1, __ATOMIC_SEQ_CST);
    shown->share = share;
    return cell;
}

static __attribute__((noinline)) void show_first(const void *variable, enum change change) {
    if (shown_count == SHOWN_MAX) return cordon_undo_commit();
    struct shown shown = {.cell = cell_of(variable, change)};
    /* A search must be able to undo its run, so others wait for that too. */
    shown.sightings = set_share(&shown, ONE(writers) + (cordon_redo_is_unseen() ? ONE(searchers) : 0)).sightings;
    own_set()->places[shown.cell] = shown_count;
    own_set()->members[shown_count++] = shown;
}

void cordon_show(const void *variable, enum change change) {
    if (!__libc_single_threaded && cordon_undo_open() && !find(cell_of(variable, change))) show_first(variable, change);
}

static bool has_other_writers(uint32_t index) {
    const unsigned writers = (union cell){__atomic_load_n(&cells[index], __ATOMIC_SEQ_CST)}.writers;
    return writers && (writers > 1 || !find(index));
}

static __attribute__((noinline, cold, preserve_most)) void sight_cell(uint32_t index) {
    for (uint64_t start_ms = 0;;) {
        const union cell cell = {__atomic_load_n(&cells[index], __ATOMIC_SEQ_CST)};
        struct shown *own = cell.writers ? find(index) : NULL;
        if (cell.writers == (own != NULL)) return;
        /* Two searches would wait for each other. */
        uint64_t wait_ms = cell.rewinders ? REWIND_WAIT_MS_MAX : cell.searchers && !own ? LOCK_WAIT_MS_MAX : 0;
        if (wait_ms && !start_ms) start_ms = now_ms();
        if (wait_ms && now_ms() < start_ms + wait_ms) {
            sched_yield();
        } else if (__sync_bool_compare_and_swap(&cells[index], cell.word, cell.word + ONE(sightings))) {
            if (own) own->sightings++;
            return;
        }
    }
}

void cordon_sight(const void *variable, enum change change) {
    if (!__libc_single_threaded && has_other_writers(cell_of(variable, change))) sight_cell(cell_of(variable, change));
}

static bool has_only_other_writers(uint32_t index) {
    return (union cell){__atomic_load_n(&cells[index], __ATOMIC_SEQ_CST)}.writers && !find(index);
}

static int64_t exact_now_ns(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000 + time.tv_nsec;
}

/* Every request may add to one counter, so a sighting of an attack's addition is likely. While faults are expected, a reader
 * first lets those requests end. It earns the time for that as the clock runs. No rewind needs this to be safe. */
static __attribute__((noinline, cold, preserve_most)) void await_additions(uint32_t index) {
    /* All threads' first waits share one allowance, or a server with a thread for each client would have no limit. */
    static int64_t first_spent_until_ns;
    static __thread int64_t spent_until_ns;
    if (!cordon_expects_faults()) return;
    const int64_t start_ns = exact_now_ns();
    const bool is_first = !spent_until_ns;
    if (is_first) spent_until_ns = __atomic_load_n(&first_spent_until_ns, __ATOMIC_RELAXED);
    int64_t earned_ns = (start_ns - spent_until_ns) / TIME_PER_WAIT, waited_ns = 0;
    if (earned_ns > ADDITION_WAIT_NS_MAX) earned_ns = ADDITION_WAIT_NS_MAX;
    for (; waited_ns < earned_ns && has_only_other_writers(index); waited_ns = exact_now_ns() - start_ns) sched_yield();
    spent_until_ns = start_ns - (earned_ns - waited_ns) * TIME_PER_WAIT;
    if (is_first) __atomic_store_n(&first_spent_until_ns, spent_until_ns, __ATOMIC_RELAXED);
}

/* This must not wait for an addition's rewind, since an exchange may have taken that addition for good. */
void cordon_undo_used(const void *variable) {
    cordon_sight(variable, ADDITION);
    cordon_sight(variable, STORE);
}

bool cordon_undo_loaded(const void *variable) {
    if (__libc_single_threaded) return false;
    if (has_only_other_writers(cell_of(variable, ADDITION))) await_additions(cell_of(variable, ADDITION));
    cordon_undo_used(variable);
    uint64_t *known = &known_rewinds[cordon_log.pauses % HANDLERS_MAX];
    const uint64_t before = *known;
    *known = __atomic_load_n(&rewinds, __ATOMIC_SEQ_CST);
    return before != *known;
}

bool cordon_freeze_shown(void) {
    bool is_unseen = true;
    for (EACH_SHOWN(shown)) is_unseen &= set_share(shown, shown->share | ONE(rewinders)).sightings == shown->sightings;
    return is_unseen;
}

void cordon_thaw_shown(void) {
    for (EACH_SHOWN(shown)) set_share(shown, shown->share & ~ONE(rewinders));
}

void cordon_forget_shown(bool is_undone) {
    if (is_undone && shown_count) __atomic_add_fetch(&rewinds, 1, __ATOMIC_SEQ_CST);
    while (shown_count) set_share(&own_set()->members[--shown_count], 0);
}
