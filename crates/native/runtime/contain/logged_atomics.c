/* Relaxed atomic operations, and volatile stores. Other threads use the same variables meanwhile, so a rewind must keep their changes. */
#include <sys/single_threaded.h>

#include "undo.h"

struct operation {
    void *variable;
    size_t size;
    uint64_t operand;
    uint64_t replaced;
    const void *earlier_storer;
};

/* The thread that last stored to each variable, since the value cannot show an equal store. */
static const void **storer_of(const void *variable) {
    enum { BITS = 16 };
    static const void *storers[1 << BITS];
    return &storers[(uintptr_t)variable * 0x9e3779b97f4a7c15 >> (64 - BITS)];
}

#define BY_SIZE(size, step)                  \
    switch (size) {                          \
    case 1: step(uint8_t); break;            \
    case 2: step(uint16_t); break;           \
    case 4: step(uint32_t); break;           \
    default: step(uint64_t);                 \
    }

/* The details need room, so they become a log entry that restores a scratch variable. The entry is undone just
 * before the action runs. */
static void note(void (*undo)(void *), struct operation operation) {
    static __thread struct operation scratch;
    if (!cordon_undo_note(undo, &scratch, false)) return;
    scratch = operation;
    cordon_undo_save(&scratch, sizeof scratch);
}

static void count(void) {
    cordon_undo.atomic_count++;
    cordon_undo_log.has_used_atomics = true;
    spoil_reply();
}

static void subtract(void *noted) {
    const struct operation *it = noted;
#define SUBTRACT(type) __atomic_sub_fetch((type *)it->variable, (type)it->operand, __ATOMIC_RELAXED)
    BY_SIZE(it->size, SUBTRACT)
}

/* Most additions are small, and to a word. Those fit in the action's argument, below the address. */
static void subtract_packed(void *packed) {
    subtract(&(struct operation){(void *)((uintptr_t)packed >> 16), sizeof(uint64_t), (int16_t)(uintptr_t)packed, 0});
}

void cordon_undo_add(void *counter, uint64_t amount, size_t size) {
    count();
    if (size != sizeof(uint64_t) || (int64_t)amount != (int16_t)amount)
        return note(subtract, (struct operation){counter, size, amount, 0});
    cordon_undo_note(subtract_packed, (void *)((uintptr_t)counter << 16 | (uint16_t)amount), false);
}

static void put_back(void *noted) {
    const struct operation *it = noted;
    if (!__sync_bool_compare_and_swap(storer_of(it->variable), &cordon_undo, it->earlier_storer)) return;
#define PUT_BACK(type) __sync_bool_compare_and_swap((type *)it->variable, (type)it->operand, (type)it->replaced)
    BY_SIZE(it->size, PUT_BACK)
}

void cordon_undo_store(void *variable, uint64_t value, size_t size) {
    /* A rewind discards such a frame. */
    if (cordon_undo_open() && (const char *)variable < cordon_undo.fresh_stack_end && cordon_is_in_own_stack(variable))
        return cordon_undo_save(variable, size);
    /* Another process's stores cannot be known. */
    if (cordon_undo_open() && cordon_is_shared_memory(variable)) return cordon_undo_commit();
    if (__libc_single_threaded) return cordon_undo_save(variable, size);
    const void *earlier_storer = __atomic_exchange_n(storer_of(variable), &cordon_undo, __ATOMIC_RELAXED);
    if (!cordon_undo_open()) return;
    count();
    struct operation it = {variable, size, value, 0, earlier_storer};
#define LOAD(type) it.replaced = __atomic_load_n((type *)variable, __ATOMIC_RELAXED)
    BY_SIZE(size, LOAD)
    if (it.replaced != value || earlier_storer != &cordon_undo) note(put_back, it);
}
