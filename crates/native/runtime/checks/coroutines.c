/* The records of stacks that `swapcontext` has suspended. They wait here, where no check looks, because such a stack may be
 * freed or overwritten without ever running again. Those of an abandoned stack go when its context is next used. */
#include <string.h>

#include "checks.h"

enum { CONTEXT_BITS = 14 };

struct suspended {
    struct suspended *next;
    const void *context;
    const char *stack_pointer, *return_address;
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

static struct suspended *copy_records(const void *context, const char *stack_pointer) {
    const struct variables *own = cordon_variables;
    if (!own || !own->count || has_lock) return NULL;
    size_t list_bytes = own->count * sizeof *own->list, bytes = sizeof(struct suspended) + list_bytes;
    struct slot slot = take_slot(PLAIN_REGIONS + class_for(bytes));
    if (!slot.index) return NULL;
    set_tag(slot, bytes, 0, BLOCK_LIVE);
    struct suspended *copy = (struct suspended *)slot_start(slot);
    *copy = (struct suspended){NULL, context, stack_pointer, NULL, own->count};
    memcpy(copy->list, own->list, list_bytes);
    return copy;
}

static void set_aside(const void *context, struct suspended *fresh) {
    struct suspended *abandoned = exchange(context, fresh);
    if (abandoned) recycle_slot(slot_at(abandoned));
}

static void take_back(const void *context, const char *stack_pointer, const char *return_address) {
    cordon_stack_forget();
    struct suspended *own = exchange(context, NULL);
    if (!own) return;
    const bool is_same_call = own->stack_pointer == stack_pointer && own->return_address == return_address;
    for (uint32_t at = 0; is_same_call && at < own->count; at++) {
        const struct variable_frame *record = &own->list[at];
        /* A signature may have come meanwhile, so every record is offered for marking. */
        cordon_stack_add(record->layout, record->storage, record->ended_or_bytes, record->frame,
                         cordon_mode && !is_gap(record) ? CORDON_FOLLOWS_SCOPES : 0);
    }
    recycle_slot(slot_at(own));
}

/* Compiled code calls these two around `swapcontext`, with the context that it saves. */
void cordon_stack_suspend(const void *context, const char *stack_pointer) { set_aside(context, copy_records(context, stack_pointer)); }
void cordon_stack_resume(const void *context, const char *stack_pointer) { take_back(context, stack_pointer, NULL); }

/* A library's call has no compiled code around it, so the wrapper does both halves before the switch. These records go by
 * the context's registers, which keeps them apart from those above. Only those come back after `uc_link` or a copy. */
void cordon_stack_switch(const ucontext_t *saved, const ucontext_t *next, const char *const *frame) {
    struct suspended *fresh = copy_records(&saved->uc_mcontext, (const char *)(frame + 1));
    if (fresh) fresh->return_address = *frame;
    set_aside(&saved->uc_mcontext, fresh);
    const greg_t *registers = next->uc_mcontext.gregs;
    take_back(&next->uc_mcontext, (const char *)registers[REG_RSP], (const char *)registers[REG_RIP]);
}
