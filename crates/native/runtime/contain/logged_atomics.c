/* Atomic operations, and volatile stores. Other threads use the same variables meanwhile, so a rewind must keep their changes. */
#include <pthread.h>
#include <sys/single_threaded.h>

#include "undo.h"

struct operation {
    void *variable;
    size_t size;
    uint64_t operand;
    uint64_t replaced;
    uint64_t *slot;
    uint64_t earlier_mark;
};

/* A value cannot show another thread's equal store. So while a variable's latest store may be undone, the variable
 * has a mark. The mark and its row give the whole address and the thread, and no other variable displaces it. */
enum { ROWS = 8191, COLUMNS = 8, THREAD_BITS = 24 };
static _Alignas(64) uint64_t marks[ROWS][COLUMNS];

static uint64_t *row_of(const void *variable) { return marks[(uintptr_t)variable % ROWS]; }
static uint64_t key_of(const void *variable) { return (uintptr_t)variable / ROWS + 1; }

/* Logs do not overlap, so a log's address numbers its thread. */
static uint64_t own_mark(const void *variable) { return key_of(variable) << THREAD_BITS | (uintptr_t)cordon_log.memory / LOG_BYTES; }

/* Replaces a mark that has this key, which is zero for a free slot. */
static bool replace_mark(struct operation *it, uint64_t key) {
    uint64_t *row = row_of(it->variable);
    for (it->slot = row; it->slot < row + COLUMNS; it->slot++)
        while ((it->earlier_mark = __atomic_load_n(it->slot, __ATOMIC_RELAXED)) >> THREAD_BITS == key)
            if (__sync_bool_compare_and_swap(it->slot, it->earlier_mark, own_mark(it->variable))) return true;
    return false;
}

static void clear_marks(const void *variable, const uint64_t *spared) {
    for (uint64_t *row = row_of(variable), *slot = row, mark; slot < row + COLUMNS; slot++)
        while (slot != spared && (mark = __atomic_load_n(slot, __ATOMIC_RELAXED)) >> THREAD_BITS == key_of(variable))
            __sync_bool_compare_and_swap(slot, mark, 0);
}

static void clear_own_mark(void *variable) {
    const uint64_t mark = own_mark(variable);
    for (uint64_t *row = row_of(variable), *slot = row; slot < row + COLUMNS; slot++)
        if (__atomic_load_n(slot, __ATOMIC_RELAXED) == mark) __sync_bool_compare_and_swap(slot, mark, 0);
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

/* An atomic operation tells nobody anything in a process that has one thread and shares no memory. Libraries count their
 * references with them whether or not the program has threads. Making a thread or sharing a mapping commits. */
static bool is_alone(void) { return __libc_single_threaded && !cordon_has_shared_memory(); }

/* The pass calls this before a fence, or a store that implies one. */
void cordon_undo_fence(void) {
    if (!cordon_undo_open() || !is_alone()) cordon_undo_commit();
}

/* The pass calls this before any other operation that another thread could act on. */
void cordon_undo_exchanging(void *variable, size_t size) {
    cordon_undo_fence();
    cordon_undo_save(variable, size);
}

/* Only the call that runs the function, or waits for it, has any effect. */
void cordon_undo_once(const pthread_once_t *once) {
    enum { DONE = 2 };
    if (!(__atomic_load_n(once, __ATOMIC_ACQUIRE) & DONE)) cordon_undo_commit();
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

/* The pass calls this before an addition, and the next after it. */
void cordon_undo_adding(void *counter) {
    cordon_sight(counter, STORE);
    if (cordon_undo_open() && cordon_is_shared_memory(counter)) cordon_undo_commit();
    cordon_show(counter, ADDITION);
}

void cordon_undo_add(void *counter, uint64_t amount, size_t size) {
    count();
    if (size != sizeof(uint64_t) || (int64_t)amount != (int16_t)amount)
        return note(subtract, (struct operation){counter, size, amount, 0});
    cordon_undo_note(subtract_packed, (void *)((uintptr_t)counter << 16 | (uint16_t)amount), false);
}

static void put_back(void *noted) {
    const struct operation *it = noted;
    if (!__sync_bool_compare_and_swap(it->slot, own_mark(it->variable), it->earlier_mark)) return;
#define PUT_BACK(type) __sync_bool_compare_and_swap((type *)it->variable, (type)it->operand, (type)it->replaced)
    BY_SIZE(it->size, PUT_BACK)
}

void cordon_undo_store(void *variable, uint64_t value, size_t size) {
    /* A rewind discards such a frame. */
    if (cordon_undo_open() && (const char *)variable < cordon_undo.fresh_stack_end && cordon_is_in_own_stack(variable))
        return cordon_undo_save(variable, size);
    cordon_sight(variable, ADDITION);
    /* Another process's loads and stores cannot be known. */
    if (cordon_undo_open() && cordon_is_shared_memory(variable)) return cordon_undo_commit();
    if (__libc_single_threaded) return cordon_undo_save(variable, size);
    cordon_show(variable, STORE);
    if (!cordon_undo_open()) return clear_marks(variable, NULL);
    struct operation it = {variable, size, value, 0};
    /* With no room for a mark, a rewind could not tell whether to undo this store. */
    if (!replace_mark(&it, key_of(variable)) && !replace_mark(&it, 0)) return cordon_undo_commit();
    clear_marks(variable, it.slot); /* Another thread may have taken a free slot at the same moment. */
    const bool is_new = it.earlier_mark != own_mark(variable);
    if (is_new && !cordon_undo_note(clear_own_mark, variable, true)) return clear_own_mark(variable);
    count();
#define LOAD(type) it.replaced = __atomic_load_n((type *)variable, __ATOMIC_RELAXED)
    BY_SIZE(size, LOAD)
    if (it.replaced != value || is_new) note(put_back, it);
}
