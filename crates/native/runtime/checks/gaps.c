/* Variables whose function has returned. A watched call runs below a gap in the stack, and its variables stay marked
 * afterwards. An access to one is a fault only where no frame can be: below the stack pointer, or in another gap.
 * Another thread can tell that only while the stack's own thread rests, in a call that waits. */
#include "checks.h"

enum { GAP_BYTES = 2 << 10, GAP_STEP = 64, GAP_STEPS = 32, NAMED_GAP_BYTES = 32 << 10, NAMED_GAP_STEP = 1 << 10 };
enum { NESTED_GAP_BYTES = 1 << 10 };
/* The use of a named variable waits up to 50 ms for its thread to rest. */
enum { NAP_NS = 100000, NAPS_MAX = 500 };

const struct cordon_variable cordon_gap_layout = {.bytes = CORDON_VARIABLE_SIZE};

static bool has_named(const struct cordon_variable *layout) {
    while (layout->key && !(roles_of(layout->key) & NAMED_FOR_STALE)) layout++;
    return layout->key;
}

/* Whether this many running calls, or more, have the variable. */
static bool is_running(const struct variables *own, uint64_t key, unsigned calls) {
    const void *frame = NULL;
    for (const struct variable_frame *record = own->list; calls && record < own->list + own->count; record++) {
        if (record->storage && record->layout->key == key && record->frame != frame) frame = record->frame, calls--;
    }
    return !calls;
}

/* Gaps use only the top of the stack. A named variable gets a limited number in a recursion, and any other only one. */
bool cordon_stack_wants_gap(const struct cordon_variable *layout) {
    cordon_thread_attach();
    const struct variables *own = cordon_variables;
    if (!own || own->count == own->capacity || (own->count && is_gap(&own->list[own->count - 1]))) return false;
    bool is_named = has_named(layout);
    return (is_named || cordon_mode & (WATCHES_EVERYTHING | SCOPES_EVERYTHING)) &&
           cordon_stack_can_spare(GAP_BYTES + GAP_STEP * GAP_STEPS, 32, is_named) &&
           !is_running(own, layout->key, is_named ? NAMED_GAPS_MAX : 1);
}

/* The outer calls with a named variable take turns at many depths. Any other gap is fixed, so that all replays agree. */
size_t cordon_stack_gap_bytes(const struct cordon_variable *layout) {
    static __thread size_t turn;
    if (has_named(layout)) {
        if (is_running(cordon_variables, layout->key, WIDE_GAPS_MAX)) return NESTED_GAP_BYTES;
        size_t bytes = NAMED_GAP_BYTES + turn++ * 13 % GAP_STEPS * NAMED_GAP_STEP;
        if (cordon_stack_can_spare(bytes, NAMED_STACK_PARTS, true)) return bytes;
    }
    return GAP_BYTES + layout->key % GAP_STEPS * GAP_STEP;
}

void cordon_stack_add_gap(const char *start, size_t bytes, const void *frame) {
    cordon_stack_add(&cordon_gap_layout, start, bytes, frame, 0);
}

void cordon_note_finished(const struct cordon_variable *layout, const char *storage) {
    struct variables *own = cordon_variables;
    size_t place = (((uintptr_t)storage ^ layout->key) * 0x9e3779b97f4a7c15 >> 32) % FINISHED_FRAMES_MAX;
    own->finished[place] = (struct finished_frame){storage, layout, ++own->finished_count};
    if (!own->finished_high || storage < own->finished_low) own->finished_low = storage;
    for (; layout->key; layout++) {
        const char *end = storage + layout->offset + layout->bytes;
        if (end > own->finished_high) own->finished_high = end;
        cordon_shadow_mark(storage + layout->offset, layout->bytes);
    }
}

/* Checked code calls this before a call that waits, and with null after it. */
COLD_ENTRY void cordon_stack_rest(const char *stack_pointer) {
    struct variables *own = cordon_variables;
    if (LIKELY(!own || !own->finished_high)) return;
    own->resting = stack_pointer && cordon_is_on_own_stack() ? stack_pointer : NULL;
    own->rests++;
    own->is_restless = false;
}

void cordon_stack_wake(void) { cordon_stack_rest(NULL); }

static bool is_vacant(const struct variables *owner, const char *address, const char *stack_pointer) {
    if (address < stack_pointer) return true;
    for (uint32_t at = __atomic_load_n(&owner->count, __ATOMIC_ACQUIRE); at--;) {
        const struct variable_frame *record = &owner->list[at];
        if (is_gap(record) && (size_t)(address - record->storage) < record->ended_or_bytes) return true;
    }
    return false;
}

static bool name_finished(const struct variables *own, const char *address, struct object *found) {
    /* Of the variables that have been there, a named one is blamed, or else the latest. */
    uint64_t best = 0;
    for (const struct finished_frame *frame = own->finished; frame < own->finished + FINISHED_FRAMES_MAX; frame++) {
        for (const struct cordon_variable *each = frame->layout; each && each->key; each++) {
            const char *start = frame->storage + each->offset;
            if ((size_t)(address - start) >= each->bytes) continue;
            uint64_t rank = roles_of(each->key) & NAMED_FOR_STALE ? UINT64_MAX : frame->number;
            if (rank <= best) continue;
            best = rank;
            *found = (struct object){start, each->bytes, each->key, BLOCK_FREE};
        }
    }
    return best;
}

/* A correct program keeps a variable until this access is over, so any rest from now on can settle the matter. */
static bool is_vacant_at_rest(struct variables *owner, const char *address, unsigned naps) {
    do {
        uint64_t rests = __atomic_load_n(&owner->rests, __ATOMIC_ACQUIRE);
        const char *stack_pointer = __atomic_load_n(&owner->resting, __ATOMIC_ACQUIRE);
        bool is = stack_pointer && is_vacant(owner, address, stack_pointer);
        __atomic_thread_fence(__ATOMIC_ACQUIRE);
        if (stack_pointer && rests == owner->rests) return is;
        if (!naps || owner->is_restless) return false;
        nap(NAP_NS);
    } while (--naps);
    owner->is_restless = true;
    return false;
}

static bool search_finished(struct variables *owner, void *context) {
    const struct search *search = context;
    const char *address = search->address;
    if (address < owner->finished_low || address >= owner->finished_high) return false;
    if (owner == cordon_variables) {
        if (!cordon_is_on_own_stack()) return false;
        if (is_vacant(owner, address, __builtin_frame_address(0))) return name_finished(owner, address, search->found);
    } else if (name_finished(owner, address, search->found)) {
        if (is_vacant_at_rest(owner, address, roles_of(search->found->key) & NAMED_FOR_STALE ? NAPS_MAX : 0)) return true;
    }
    cordon_shadow_clear((char *)round_down((uintptr_t)address, CORDON_GRANULE), 1);
    return false;
}

__attribute__((noinline)) bool cordon_find_finished(const char *address, struct object *found) {
    return cordon_threads_visit(search_finished, &(struct search){address, found, NULL});
}

static bool forget_finished(struct variables *variables, void *unused) {
    (void)unused;
    for (size_t at = 0; variables->finished_count && at < FINISHED_FRAMES_MAX; at++) variables->finished[at].layout = NULL;
    return false;
}

void cordon_forget_finished(void) { cordon_threads_visit(forget_finished, NULL); }
