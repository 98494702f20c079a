/* Each thread's list of the stack variables whose addresses other functions may have.
 *
 * A record that outlived its frame could cause a false fault. A jump or an exception therefore puts the whole list
 * in doubt, and the records are used again only once checked code says which frame it arrived in. */
#include <dlfcn.h>

#include "checks.h"

static bool is_watched(uint64_t key) { return cordon_mode & WATCHES_EVERYTHING || roles_of(key); }

static __attribute__((noinline)) void mark(const char *start, size_t bytes) {
    cordon_shadow_mark(start - CORDON_PAD_BEFORE, CORDON_PAD_BEFORE);
    cordon_shadow_mark_after(start + bytes, start + cordon_padded_bytes(bytes));
}

static __attribute__((noinline)) void unmark(const char *start, size_t bytes) {
    size_t whole = round_down(bytes, CORDON_GRANULE);
    cordon_shadow_clear(start - CORDON_PAD_BEFORE, CORDON_PAD_BEFORE);
    cordon_shadow_clear(start + whole, cordon_padded_bytes(bytes) - whole);
}

static inline void drop(struct variable *variable) {
    if (UNLIKELY(variable->start && shadow_of(variable->start)[-1])) unmark(variable->start, variable->bytes);
    variable->start = NULL;
}

static inline void keep_only(struct variables *own, uint32_t kept) {
    for (; own->count > kept; own->count--) drop(&own->list[own->count - 1]);
    if (own->doubted > kept) own->doubted = kept;
}

/* `frame` is the address of the function's return address. When the list is full, the variable goes unchecked. */
void cordon_stack_add(const struct cordon_site *site, const char *start, size_t bytes, const void *frame) {
    if (UNLIKELY(!cordon_variables)) cordon_thread_attach();
    struct variables *own = cordon_variables;
    if (UNLIKELY(!own || own->count == THREAD_VARIABLES_MAX)) return;
    /* A signal handler may add and remove its own variables at any point. */
    struct variable *variable = &own->list[own->count++];
    __atomic_signal_fence(__ATOMIC_SEQ_CST);
    variable->bytes = bytes;
    variable->key = site->key;
    variable->frame = frame;
    __atomic_store_n(&variable->start, start, __ATOMIC_RELEASE);
    if (UNLIKELY(cordon_mode & WATCHES_EVERYTHING || may_be_named(site)) && is_watched(site->key)) mark(start, bytes);
}

/* Later frames' records go too. They can remain only if the program switches between stacks. */
void cordon_stack_leave(const void *frame) {
    struct variables *own = cordon_variables;
    uint32_t kept = own ? own->count : 0;
    while (kept && own->list[kept - 1].frame != frame) kept--;
    if (!kept) return;
    while (kept && own->list[kept - 1].frame == frame) kept--;
    keep_only(own, kept);
}

/* Drops the variables that lie below the restored stack pointer. */
void cordon_stack_restore(const char *stack_pointer) {
    struct variables *own = cordon_variables;
    if (!own) return;
    uint32_t kept = own->count;
    while (kept && own->list[kept - 1].start < stack_pointer) kept--;
    keep_only(own, kept);
}

/* Checked code calls this when it catches an exception, and when `setjmp` returns again. */
void cordon_stack_arrive(const char *stack_pointer) {
    cordon_stack_restore(stack_pointer);
    if (cordon_variables) cordon_variables->doubted = 0;
}

void cordon_stack_forget(void) {
    if (cordon_variables) keep_only(cordon_variables, 0);
}

static void doubt(void) {
    struct variables *own = cordon_variables;
    if (!own) return;
    /* Nothing can now say which of the records that were in doubt already are still good. */
    if (own->doubted) {
        uint32_t good = own->count - own->doubted;
        for (uint32_t at = 0; at < own->count; at++) {
            if (at < own->doubted) drop(&own->list[at]);
            if (at >= own->doubted) own->list[at - own->doubted] = own->list[at];
        }
        for (; own->count > good; own->count--) own->list[own->count - 1].start = NULL;
    }
    own->doubted = own->count;
}

/* Copies a record whose thread may be changing it, and returns whether the copy is whole. */
static bool read_record(const struct variable *record, struct object *copy) {
    const char *start = __atomic_load_n(&record->start, __ATOMIC_ACQUIRE);
    *copy = (struct object){start, record->bytes, record->key, BLOCK_LIVE};
    __atomic_thread_fence(__ATOMIC_ACQUIRE);
    return start && __atomic_load_n(&record->start, __ATOMIC_RELAXED) == start;
}

static bool watch_list(struct variables *variables, void *unused) {
    (void)unused;
    struct object variable;
    for (uint32_t at = 0; at < variables->count; at++) {
        if (read_record(&variables->list[at], &variable) && is_watched(variable.key))
            mark(variable.start, variable.bytes);
    }
    return false;
}

void cordon_watch_variables(void) { cordon_threads_visit(watch_list, NULL); }

static bool forget_if_other(struct variables *variables, void *unused) {
    (void)unused;
    if (variables != cordon_variables && variables->count) keep_only(variables, 0);
    return false;
}

void cordon_forget_other_threads(void) { cordon_threads_visit(forget_if_other, NULL); }

struct search {
    const char *address;
    struct object *found;
};

static bool search_list(struct variables *variables, void *context) {
    const struct search *search = context;
    struct object variable;
    for (uint32_t at = variables->count; at > variables->doubted; at--) {
        if (!read_record(&variables->list[at - 1], &variable)) continue;
        uintptr_t offset = (uintptr_t)search->address - (uintptr_t)variable.start + CORDON_PAD_BEFORE;
        if (offset >= CORDON_PAD_BEFORE + cordon_padded_bytes(variable.bytes)) continue;
        *search->found = variable;
        return true;
    }
    return false;
}

bool cordon_find_variable(const char *address, struct object *found) {
    return cordon_variables && search_list(cordon_variables, &(struct search){address, found});
}

bool cordon_find_in_any_thread(const char *address, struct object *found) {
    return cordon_threads_visit(search_list, &(struct search){address, found});
}

/* The C library declares these with several types. Each takes at most two arguments, in integer registers. */
#define LEAVES_FRAMES(name, action)                                                                                    \
    REPLACES_LIBC long cordon_##name(void *first, long second) __asm__(#name);                                         \
    long cordon_##name(void *first, long second) {                                                                     \
        static long (*next)(void *, long);                                                                             \
        if (!next) next = (long (*)(void *, long))dlsym(RTLD_NEXT, #name);                                             \
        if (!next) cordon_give_up("cordon: no library defines " #name "\n");                                           \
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
LEAVES_FRAMES(setcontext, cordon_stack_forget)
LEAVES_FRAMES(swapcontext, cordon_stack_forget)
