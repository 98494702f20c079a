/* The records of suspended stacks. They wait here, where no check looks, because such a stack may be
 * freed or overwritten without ever running again. Those of an abandoned stack go when its context is next used. */
#include <string.h>

#include "checks.h"

enum { CONTEXT_BITS = 14 };

struct suspended {
    struct suspended *next;
    const void *context;
    const char *stack_pointer;
    uint64_t call; /* It tells apart the calls that have the same context and stack pointer. */
    uint32_t count;
    struct variable_frame list[];
};

cordon_lock cordon_coroutines_lock;
static __thread volatile bool has_lock;
static struct suspended *chains[1 << CONTEXT_BITS];

/* Puts `fresh`, which may be null, in place of the context's records, and returns those. */
static struct suspended *exchange(const void *context, struct suspended *fresh) {
    struct suspended **link = &chains[(uintptr_t)context * 0x9e3779b97f4a7c15 >> (64 - CONTEXT_BITS)];
    if (has_lock || (!fresh && !__atomic_load_n(link, __ATOMIC_RELAXED))) return NULL;
    has_lock = true;
    lock(&cordon_coroutines_lock);
    while (*link && (*link)->context != context) link = &(*link)->next;
    struct suspended *old = *link;
    if (old) *link = old->next;
    if (fresh) {
        fresh->next = *link;
        *link = fresh;
    }
    unlock(&cordon_coroutines_lock);
    has_lock = false;
    return old;
}

static bool lies_within(const struct variable_frame *record, const char *low, const char *high) {
    return record->storage >= low && record->storage <= high;
}

/* If `top` is not null, this takes only the records that lie between the stack pointer and there. */
static struct suspended *copy_records(const void *context, const char *stack_pointer, const char *top) {
    const struct variables *own = cordon_variables;
    if (!own || !own->count || has_lock) return NULL;
    size_t bytes = sizeof(struct suspended) + own->count * sizeof *own->list;
    struct slot slot = take_slot(PLAIN_REGIONS + class_for(bytes));
    if (!slot.index) return NULL;
    set_tag(slot, bytes, 0, BLOCK_LIVE);
    struct suspended *copy = (struct suspended *)slot_start(slot);
    *copy = (struct suspended){NULL, context, stack_pointer, 0, 0};
    for (uint32_t at = 0; at < own->count; at++)
        if (!top || lies_within(&own->list[at], stack_pointer, top)) copy->list[copy->count++] = own->list[at];
    return copy;
}

static void set_aside(const void *context, struct suspended *fresh) {
    struct suspended *abandoned = exchange(context, fresh);
    if (abandoned) recycle_slot(slot_at(abandoned));
}

static void restore(struct suspended *own, const char *stack_pointer, uint64_t call) {
    cordon_stack_forget();
    if (!own) return;
    const bool is_same_call = own->stack_pointer == stack_pointer && own->call == call;
    for (uint32_t at = 0; is_same_call && at < own->count; at++) {
        const struct variable_frame *record = &own->list[at];
        /* A signature may have come meanwhile, so every record is offered for marking. */
        cordon_stack_add(record->layout, record->storage, record->ended_or_bytes, record->frame,
                         cordon_mode && !is_gap(record) ? CORDON_FOLLOWS_SCOPES : 0);
    }
    recycle_slot(slot_at(own));
}

/* Compiled code calls these two around `swapcontext`, with the context that it saves. */
void cordon_stack_suspend(const void *context, const char *stack_pointer) { set_aside(context, copy_records(context, stack_pointer, NULL)); }
void cordon_stack_resume(const void *context, const char *stack_pointer) { restore(exchange(context, NULL), stack_pointer, 0); }

/* A library's call has no compiled code around it, so the wrapper does both halves before the switch. These records go by
 * the context's registers, which keeps them apart from those above. Only those come back after `uc_link` or a copy. */
void cordon_stack_switch(const ucontext_t *saved, const ucontext_t *next, const char *const *frame) {
    struct suspended *fresh = copy_records(&saved->uc_mcontext, (const char *)(frame + 1), NULL);
    if (fresh) fresh->call = (uintptr_t)*frame;
    set_aside(&saved->uc_mcontext, fresh);
    const greg_t *registers = next->uc_mcontext.gregs;
    restore(exchange(&next->uc_mcontext, NULL), (const char *)registers[REG_RSP], registers[REG_RIP]);
}

/* A coroutine may also yield by `setjmp` or `getcontext`, and then a jump. This is the last such call, until a jump. */
static __thread struct landing {
    const void *context;
    const char *stack_pointer, *top;
    uint64_t digest; /* Of the records between those two. It is 0 if there are none. */
} landing;

/* After a hand-written switch the list has other stacks' records too, whose frames may end unseen. But a stack on which
 * checked code runs has more than NEAR_BYTES to spare, so a record that is this near to the running stack lies on it. */
static struct landing survey(const void *context, const char *stack_pointer) {
    enum { NEAR_BYTES = 2048 };
    struct landing found = {context, stack_pointer, stack_pointer, 0};
    const struct variables *own = cordon_variables;
    for (uint32_t at = own ? own->count : 0; at--;) {
        const struct variable_frame *record = &own->list[at];
        if (!lies_within(record, stack_pointer, found.top + NEAR_BYTES)) continue;
        if (record->storage > found.top) found.top = record->storage;
        if ((const char *)record->frame > found.top) found.top = record->frame;
        const uint64_t words[] = {(uintptr_t)record->storage, (uintptr_t)record->layout, record->ended_or_bytes};
        for (size_t word = 0; word < sizeof words / sizeof *words; word++)
            found.digest = __builtin_rotateleft64((found.digest ^ words[word]) * 0x9e3779b97f4a7c15, 29);
    }
    return found;
}

/* Compiled code calls this before either, and passes the result to `cordon_stack_land` at each of its returns. */
uint64_t cordon_stack_expect(const void *context, const char *stack_pointer) {
    const bool has_records = cordon_variables && cordon_variables->count;
    landing = has_records && !cordon_is_shallow(stack_pointer, 1) ? survey(context, stack_pointer) : (struct landing){0};
    /* A jump that only threw past this context may have been taken for a yield. */
    if (landing.digest) set_aside(context, NULL);
    return landing.digest;
}

/* A yield jumps from just below its landing. A signal's handler, which must not allocate, runs further down. */
void cordon_stack_yield(const char *target) {
    enum { YIELD_BYTES_MAX = 1024 };
    const struct landing last = landing;
    landing = (struct landing){0};
    const size_t depth = last.stack_pointer - (const char *)__builtin_frame_address(0);
    if (!last.digest || target == last.stack_pointer || depth > YIELD_BYTES_MAX) return;
    if (survey(last.context, last.stack_pointer).digest != last.digest) return;
    struct suspended *fresh = copy_records(last.context, last.stack_pointer, last.top);
    if (fresh) fresh->call = last.digest;
    set_aside(last.context, fresh);
}

void cordon_stack_land(const void *context, uint64_t digest, const char *stack_pointer) {
    struct suspended *own = digest && landing.context != context ? exchange(context, NULL) : NULL;
    if (own) restore(own, stack_pointer, digest);
}
