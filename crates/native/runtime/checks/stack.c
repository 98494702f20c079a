/* Each thread's list of the stack variables whose addresses other functions may have.
 *
 * A record that outlived its frame could cause a false fault. A jump or an exception therefore puts the whole list
 * in doubt, and the records are used again only once checked code says which frame it arrived in. */
#include <dlfcn.h>

#include "checks.h"

static bool is_watched(uint64_t key) { return cordon_mode & WATCHES_EVERYTHING || roles_of(key); }

static struct object object_of(const struct variable_frame *record, const struct cordon_variable *variable) {
    struct object object = {record->storage + variable->offset, variable->bytes, variable->key, BLOCK_LIVE};
    size_t number = variable - record->layout;
    if (variable->bytes == CORDON_VARIABLE_SIZE) {
        object.bytes = record->ended_or_bytes;
    } else if (number < CORDON_SCOPES_MAX && record->ended_or_bytes >> number & 1) {
        object.state = BLOCK_FREE;
    }
    return object;
}

/* The storage starts with padding, whose mark says that there are others to clear. */
static __attribute__((noinline)) COLD_ENTRY void mark_watched(const struct variable_frame *record) {
    for (const struct cordon_variable *variable = record->layout; variable->key; variable++) {
        if (!is_watched(variable->key)) continue;
        struct object object = object_of(record, variable);
        cordon_shadow_mark(object.start - CORDON_PAD_BEFORE, CORDON_PAD_BEFORE);
        cordon_shadow_mark_after(object.start + object.bytes, object.start + cordon_padded_bytes(object.bytes));
        if (!*shadow_of(record->storage)) cordon_shadow_mark(record->storage, CORDON_GRANULE);
    }
}

/* Finished calls may have left their marks here. */
static __attribute__((noinline)) COLD_ENTRY void mark_afresh(const struct variable_frame *record) {
    const struct cordon_variable *last = record->layout;
    while (last[1].key) last++;
    cordon_shadow_clear(record->storage, last->offset + object_of(record, last).bytes);
    mark_watched(record);
}

static __attribute__((noinline)) COLD_ENTRY void unmark(const struct variable_frame *record) {
    cordon_shadow_clear(record->storage, CORDON_GRANULE);
    for (const struct cordon_variable *variable = record->layout; variable->key; variable++) {
        struct object object = object_of(record, variable);
        if (!shadow_of(object.start)[-1]) continue;
        size_t clear = object.state == BLOCK_LIVE ? round_down(object.bytes, CORDON_GRANULE) : 0;
        cordon_shadow_clear(object.start - CORDON_PAD_BEFORE, CORDON_PAD_BEFORE);
        cordon_shadow_clear(object.start + clear, cordon_padded_bytes(object.bytes) - clear);
    }
}

static inline void drop(struct variable_frame *record) {
    if (UNLIKELY(*shadow_of(record->storage)) && record->storage) unmark(record);
    record->storage = NULL;
}

static inline void keep_only(struct variables *own, uint32_t kept) {
    for (; own->count > kept; own->count--) drop(&own->list[own->count - 1]);
    if (own->marked > kept) own->marked = kept;
    if (own->doubted > kept) own->doubted = kept;
}

static __attribute__((noinline)) COLD_ENTRY void attach(void) { cordon_thread_attach(); }

/* `frame` is the address of the function's return address, and `mask` is its variables' address mask. When the list
 * is full, the variables go unchecked. */
COLD_ENTRY void cordon_stack_add(const struct cordon_variable *layout, const char *storage, size_t bytes,
                                 const void *frame, uint64_t mask) {
    if (UNLIKELY(!cordon_variables)) attach();
    struct variables *own = cordon_variables;
    if (UNLIKELY(!own || own->count == THREAD_FRAMES_MAX)) return;
    /* A signal handler may add and remove its own variables at any point. */
    struct variable_frame *record = &own->list[own->count++];
    __atomic_signal_fence(__ATOMIC_SEQ_CST);
    record->layout = layout;
    record->frame = frame;
    record->ended_or_bytes = bytes;
    __atomic_store_n(&record->storage, storage, __ATOMIC_RELEASE);
    if (LIKELY(!(mask & CORDON_FOLLOWS_SCOPES))) return;
    own->marked = own->count;
    mark_afresh(record);
}

static void switch_scope(struct variable_frame *record, unsigned number) {
    record->ended_or_bytes ^= 1UL << number;
    struct object object = object_of(record, record->layout + number);
    if (!shadow_of(object.start)[-1]) return;
    if (object.state != BLOCK_LIVE) return cordon_shadow_mark(object.start, object.bytes);
    cordon_shadow_clear(object.start, object.bytes);
    cordon_shadow_mark_after(object.start + object.bytes, object.start + object.bytes + 1);
}

/* Checked code calls this where the scope of a layout's variable starts or ends, if it follows scopes. */
COLD_ENTRY void cordon_stack_scope(const char *storage, unsigned number, unsigned has_ended) {
    struct variables *own = cordon_variables;
    struct variable_frame *record = own ? own->list + own->count : NULL;
    do {
        if (!own || record-- == own->list) return;
    } while (record->storage != storage);
    if ((record->ended_or_bytes >> number & 1) != has_ended) switch_scope(record, number);
    /* The variable may have moved. */
    for (struct variable_frame *moved = record; moved != own->list && moved[-1].frame == record->frame;) {
        moved--;
        if (moved->layout->key == record->layout[number].key && moved->ended_or_bytes != has_ended) switch_scope(moved, 0);
    }
}

static __thread bool switches_stacks;

static bool is_on_record(const struct cordon_variable *layout) {
    for (uint32_t at = 0; cordon_variables && at < cordon_variables->count; at++)
        if (cordon_variables->list[at].layout == layout) return true;
    return false;
}

/* A coroutine's small stack may be an array on the thread's own. */
bool cordon_stack_can_spare(size_t bytes, unsigned parts) {
    const char *here = __builtin_frame_address(0);
    return !switches_stacks && cordon_is_shallow(here, 1) && cordon_is_shallow(here - bytes, parts) &&
           !cordon_find_variable(here, &(struct object){0});
}

/* Checked code asks this before it moves an array. Rooms use only the top of the stack, so that they do not exhaust it,
 * and those of unnamed arrays only half of that, and once in a recursion. */
bool cordon_stack_wants_room(const struct cordon_variable *array) {
    bool is_named = roles_of(array->key) & NAMED_FOR_BOUNDS;
    return cordon_contain_enabled && (is_named || cordon_mode & WATCHES_EVERYTHING) &&
           cordon_stack_can_spare(array->bytes + CORDON_ROOM_BYTES, is_named ? 8 : 16) && (is_named || !is_on_record(array));
}

bool cordon_stack_enlarge(void) {
    for (uint32_t at = cordon_variables && cordon_misused ? cordon_variables->count : 0; at--;) {
        struct variable_frame *record = &cordon_variables->list[at];
        const struct cordon_variable *array = record->layout;
        if (record->storage + array->offset != cordon_misused) continue;
        if (at < cordon_variables->doubted || array[1].key || !array[1].bytes) return false;
        unmark(record);
        /* What earlier calls left there must not reach anyone. */
        __builtin_memset((char *)cordon_misused + array->bytes, 0, CORDON_ROOM_BYTES);
        record->layout = array + 2;
        mark_watched(record);
        return true;
    }
    return false;
}

/* Later frames' records go too. They can remain only if the program switches between stacks. */
static __attribute__((noinline)) COLD_ENTRY void leave_any(const void *frame) {
    struct variables *own = cordon_variables;
    uint32_t kept = own ? own->count : 0;
    while (kept && own->list[kept - 1].frame != frame) kept--;
    if (!kept) return;
    while (kept && own->list[kept - 1].frame == frame) kept--;
    while (own->count > kept) {
        struct variable_frame top = own->list[own->count - 1];
        keep_only(own, own->count - 1);
        bool is_fixed = top.storage && top.frame == frame && top.layout->bytes != CORDON_VARIABLE_SIZE;
        if (is_fixed && kept && is_gap(&own->list[kept - 1])) cordon_note_finished(top.layout, top.storage);
    }
}

COLD_ENTRY void cordon_stack_leave(const void *frame) {
    struct variables *own = cordon_variables;
    struct variable_frame *top = own && own->count > (own->marked ?: 1) ? &own->list[own->count - 1] : NULL;
    if (!top || top->frame != frame || top[-1].frame == frame || is_gap(top - 1)) __attribute__((musttail)) return leave_any(frame);
    top->storage = NULL;
    own->count--;
}

/* Checked code calls this where the scope of an array of variable length ends. */
void cordon_stack_shrink(const char *stack_pointer) {
    struct variables *own = cordon_variables;
    if (!own) return;
    uint32_t kept = own->count;
    while (kept && own->list[kept - 1].storage < stack_pointer) kept--;
    keep_only(own, kept);
}

/* Drops what holds only until a call returns, since it never will. */
static void end_calls(void) {
    cordon_stack_rest(NULL);
    cordon_element.pointer = NULL;
}

/* The jump may lead back into a scope that has ended since. */
void cordon_stack_restore(const char *stack_pointer) {
    cordon_stack_shrink(stack_pointer);
    end_calls();
    for (uint32_t at = 0; cordon_variables && at < cordon_variables->count; at++) {
        struct variable_frame *record = &cordon_variables->list[at];
        if (!record->storage || record->layout->bytes == CORDON_VARIABLE_SIZE) continue;
        while (record->ended_or_bytes) switch_scope(record, __builtin_ctzl(record->ended_or_bytes));
    }
}

/* Checked code calls this when it catches an exception, and when `setjmp` returns again. */
void cordon_stack_arrive(const char *stack_pointer) {
    cordon_stack_restore(stack_pointer);
    if (cordon_variables) cordon_variables->doubted = 0;
}

void cordon_stack_forget(void) {
    end_calls();
    if (cordon_variables) keep_only(cordon_variables, 0);
}

static void doubt(void) {
    end_calls();
    struct variables *own = cordon_variables;
    if (!own) return;
    /* Nothing can now say which of the records that were in doubt already are still good. */
    if (own->doubted) {
        uint32_t good = own->count - own->doubted;
        for (uint32_t at = 0; at < own->count; at++) {
            if (at < own->doubted) drop(&own->list[at]);
            if (at >= own->doubted) own->list[at - own->doubted] = own->list[at];
        }
        for (; own->count > good; own->count--) own->list[own->count - 1].storage = NULL;
    }
    own->doubted = own->count;
}

/* Copies a record whose thread may be changing it, and returns whether the copy is whole. */
static bool read_record(const struct variable_frame *record, struct variable_frame *copy) {
    const char *storage = __atomic_load_n(&record->storage, __ATOMIC_ACQUIRE);
    *copy = (struct variable_frame){storage, record->layout, NULL, record->ended_or_bytes};
    __atomic_thread_fence(__ATOMIC_ACQUIRE);
    return storage && __atomic_load_n(&record->storage, __ATOMIC_RELAXED) == storage && record->layout == copy->layout;
}

static bool watch_list(struct variables *variables, void *unused) {
    (void)unused;
    struct variable_frame record;
    for (uint32_t at = 0; at < variables->count; at++) {
        if (read_record(&variables->list[at], &record)) mark_watched(&record);
    }
    variables->marked = THREAD_FRAMES_MAX;
    return false;
}

void cordon_watch_variables(void) { cordon_threads_visit(watch_list, NULL); }

static bool forget_if_other(struct variables *variables, void *unused) {
    (void)unused;
    if (variables == cordon_variables) return false;
    if (variables->count) keep_only(variables, 0);
    if (variables->finished_high) variables->finished_high = NULL;
    return false;
}

void cordon_forget_other_threads(void) { cordon_threads_visit(forget_if_other, NULL); }

static bool search_list(struct variables *variables, void *context) {
    const struct search *search = context;
    struct variable_frame record;
    for (uint32_t at = variables->count; at > variables->doubted; at--) {
        if (!read_record(&variables->list[at - 1], &record) || search->address < record.storage) continue;
        for (const struct cordon_variable *each = record.layout; each->key; each++) {
            struct object variable = object_of(&record, each);
            uintptr_t offset = (uintptr_t)search->address - (uintptr_t)variable.start + CORDON_PAD_BEFORE;
            if (offset >= CORDON_PAD_BEFORE + cordon_padded_bytes(variable.bytes)) continue;
            *search->found = variable;
            return true;
        }
    }
    return false;
}

bool cordon_find_variable(const char *address, struct object *found) {
    return cordon_variables && search_list(cordon_variables, &(struct search){address, found});
}

bool cordon_find_in_any_thread(const char *address, struct object *found) {
    return cordon_threads_visit(search_list, &(struct search){address, found});
}

static void switch_stacks(void) {
    switches_stacks = true;
    cordon_stack_forget();
}

/* The C library declares these with several types. Each takes at most two arguments, in integer registers. */
#define LEAVES_FRAMES(name, action)                                                                                    \
    REPLACES_LIBC long cordon_##name(void *first, long second) __asm__(#name);                                         \
    long cordon_##name(void *first, long second) {                                                                     \
        static long (*next)(void *, long);                                                                             \
        if (!next) next = (long (*)(void *, long))dlsym(RTLD_NEXT, #name);                                             \
        if (!next) cordon_give_up("cordon: no library defines " #name "\n");                                           \
        cordon_check_recovery(NULL);                                                                                   \
        action();                                                                                                      \
        __attribute__((musttail)) return next(first, second);                                                          \
    }

LEAVES_FRAMES(longjmp, doubt)
LEAVES_FRAMES(_longjmp, doubt)
LEAVES_FRAMES(siglongjmp, doubt)
LEAVES_FRAMES(__longjmp_chk, doubt)
LEAVES_FRAMES(_Unwind_RaiseException, doubt)
LEAVES_FRAMES(_Unwind_Resume_or_Rethrow, doubt)
LEAVES_FRAMES(pthread_exit, cordon_stack_forget)
LEAVES_FRAMES(setcontext, switch_stacks)
LEAVES_FRAMES(swapcontext, switch_stacks)
