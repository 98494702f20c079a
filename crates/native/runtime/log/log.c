/* The undo log. Compiled code appends most of its entries itself. */
#include <errno.h>
#include <pthread.h>
#include <sys/mman.h>

#include "../base/kernel.h"
#include "cordon_copy.h"
#include "cordon_runtime.h"
#include "log.h"

enum {
    ACTIONS_MAX = 1 << 16,
    /* The most freed memory that may wait for a commit. */
    DEFERRED_BYTES_MAX = 16 << 20,
    /* The most that one run adds to its blocks. One site may allocate thousands. */
    ENLARGED_BYTES_MAX = 32 << 20,
    /* A commit gives back the pages of a log that has grown longer than this. But a thread that keeps needing a long
     * one would only fault them in again, so it keeps more until it has done without for a while. */
    RESIDENT_BYTES_MAX = 256 << 10,
    BUSY_RESIDENT_BYTES_MAX = 4 << 20,
    BUSY_MS = 100,
    ENTRY_BYTES_MAX = 1 << 15,
    MEMORY_BYTES = ACTIONS_OFFSET + ACTIONS_MAX * sizeof(struct action),
};

__thread struct cordon_undo_log cordon_undo_log;
__thread struct log cordon_log;

static pthread_key_t memory_key;

void cordon_undo_abandon(void) {
    cordon_log.valid = false;
    cordon_undo_log.end = NULL;
}

void cordon_undo_give_back_pages(void) {
    const bool is_long = cordon_undo_log.cursor > cordon_log.memory + RESIDENT_BYTES_MAX;
    if (is_long || cordon_log.keeps_pages) {
        const uint64_t time_ms = now_ms();
        cordon_log.keeps_pages = time_ms - cordon_log.long_at_ms < BUSY_MS;
        if (is_long) cordon_log.long_at_ms = time_ms;
        const size_t kept = cordon_log.keeps_pages ? BUSY_RESIDENT_BYTES_MAX : RESIDENT_BYTES_MAX;
        if (!cordon_log.keeps_pages || cordon_undo_log.cursor > cordon_log.memory + kept)
            madvise(cordon_log.memory + kept, LOG_BYTES - kept, MADV_DONTNEED);
    }
    if (cordon_log.action_count * sizeof(struct action) > RESIDENT_BYTES_MAX)
        madvise(cordon_log.actions, ACTIONS_MAX * sizeof(struct action), MADV_DONTNEED);
    cordon_undo_log.cursor = cordon_log.memory;
}

void cordon_undo_commit(void) {
    cordon_undo_committing();
    cordon_log.enlargement = (struct enlargement){0};
    const bool has_spare_pages = cordon_log.keeps_pages || cordon_undo_log.cursor > cordon_log.memory + RESIDENT_BYTES_MAX;
    if (cordon_log.pauses || (!cordon_log.action_count && !has_spare_pages)) return;
    int saved_errno = errno;
    cordon_log.pauses++;
    for (struct action *action = cordon_log.actions; action < cordon_log.actions + cordon_log.action_count; action++)
        if (action->at_commit) action->run(action->argument);
    cordon_undo_give_back_pages();
    cordon_log.action_count = 0;
    cordon_log.deferred_bytes = 0;
    cordon_log.pauses--;
    errno = saved_errno;
}

static void end_thread(void *memory) {
    cordon_log.pauses = 0;
    cordon_undo_commit();
    munmap(memory, MEMORY_BYTES);
    /* Other destructors of the thread may still run, and must take no checkpoint. */
    cordon_log = (struct log){.pauses = 1};
    cordon_undo_log = (struct cordon_undo_log){0};
}

__attribute__((constructor(101))) static void start_log(void) { pthread_key_create(&memory_key, end_thread); }

static bool reserve(void) {
    int saved_errno = errno;
    char *memory = cordon_undo_map_log(MEMORY_BYTES);
    if (memory) {
        cordon_log.memory = memory;
        cordon_log.actions = (struct action *)(memory + ACTIONS_OFFSET);
        pthread_setspecific(memory_key, memory);
    }
    errno = saved_errno;
    return memory;
}

bool cordon_undo_begin(void) {
    cordon_undo_commit();
    if (!cordon_log.memory && !reserve()) return false;
    cordon_undo_log.cursor = cordon_log.memory;
    return true;
}

static inline void append(const char *from, size_t size) {
    char *entry = cordon_undo_log.cursor;
    cordon_copy(entry, from, size);
    *(uint64_t *)(entry + padded(size)) = (uintptr_t)from | (size ^ USUAL_SIZE) << SIZE_SHIFT;
    cordon_undo_log.cursor = entry + padded(size) + sizeof(uint64_t);
}

bool cordon_undo_in_fresh_block(const char *address, size_t size) {
    const unsigned count = cordon_log.fresh_block_count;
    for (unsigned age = 1; age <= count && age <= FRESH_BLOCKS_MAX; age++) {
        struct extent block = cordon_log.fresh_blocks[(count - age) % FRESH_BLOCKS_MAX];
        if (address >= block.start && address < block.end) return size <= (size_t)(block.end - address);
    }
    return false;
}

/* The pass calls this before a lock is initialised. Any other memory may be in another thread's or process's sight. */
void cordon_undo_new_lock(const char *lock) {
    if (!cordon_undo_in_fresh_block(lock, sizeof(pthread_mutex_t))) cordon_undo_commit();
}

__attribute__((noinline)) static void save_any(const void *address, size_t size) {
    const struct cordon_undo_log *log = &cordon_undo_log;
    /* A rewind frees such a block, whatever it holds. */
    if (!address || cordon_undo_in_fresh_block(address, size)) return;
    if (size > LOG_BYTES || log->cursor + size + size / 1024 + 16 >= log->end) return cordon_undo_abandon();
    for (const char *from = address; size;) {
        size_t part = size < ENTRY_BYTES_MAX ? size : ENTRY_BYTES_MAX;
        append(from, part);
        from += part;
        size -= part;
    }
}

void cordon_undo_save(const void *address, size_t size) {
    if (cordon_undo_log.cursor < cordon_undo_log.end && size - 1 < CORDON_SHORT_COPY_BYTES && address) {
        append(address, size);
    } else if (cordon_undo_open()) {
        save_any(address, size);
    }
}

struct action *cordon_undo_note(void (*run)(void *), void *argument, bool at_commit) {
    if (!cordon_undo_open()) return NULL;
    if (cordon_log.action_count == ACTIONS_MAX || cordon_undo_log.cursor >= cordon_undo_log.end) {
        cordon_undo_abandon();
        return NULL;
    }
    cordon_undo_log.actions++;
    cordon_log.actions[cordon_log.action_count] = (struct action){run, argument, cordon_undo_log.cursor, at_commit};
    return &cordon_log.actions[cordon_log.action_count++];
}

void cordon_undo_at_rewind(void (*action)(void *), void *argument) { cordon_undo_note(action, argument, false); }

void cordon_undo_allocated(void *block, size_t bytes, void (*release)(void *)) {
    if (!cordon_undo_note(release, block, false)) return;
    cordon_log.release_block = release;
    cordon_log.fresh_blocks[cordon_log.fresh_block_count++ % FRESH_BLOCKS_MAX] = (struct extent){block, (char *)block + bytes};
}

static __attribute__((noinline, cold, preserve_most)) size_t enlargement_in_repeated_run(uint64_t origin) {
    struct enlargement *enlargement = &cordon_log.enlargement;
    for (unsigned index = 0; origin && index < enlargement->refusal_count; index++)
        if (cordon_log.refusals[index] == cordon_log.latest_allocation) return cordon_log.has_refused = true, CORDON_UNDO_REFUSED;
    if (origin != enlargement->origin && !(enlargement->earlier_origins & origin_bit(origin))) return 0;
    enlargement->total_bytes += enlargement->bytes;
    return enlargement->total_bytes <= ENLARGED_BYTES_MAX ? enlargement->bytes : 0;
}

size_t cordon_undo_enlargement(uint64_t origin) {
    if (cordon_log.pauses) return 0;
    if (origin) cordon_log.latest_allocation = origin + cordon_undo_log.allocations;
    *origin_word(origin) |= origin_bit(origin);
    return cordon_log.enlargement.bytes | cordon_log.enlargement.refusal_count ? enlargement_in_repeated_run(origin) : 0;
}

bool cordon_undo_at_commit(void (*action)(void *), void *argument, size_t bytes) {
    if (cordon_undo_open() && (cordon_log.deferred_bytes += bytes) > DEFERRED_BYTES_MAX) cordon_undo_abandon();
    return cordon_undo_note(action, argument, true) != NULL;
}

void cordon_undo_pause(void) {
    cordon_log.pauses++;
    cordon_undo_log.end = NULL;
}

void cordon_undo_unpause(void) {
    if (cordon_log.pauses) cordon_log.pauses--;
    if (cordon_log.pauses || !cordon_log.valid) return;
    cordon_undo_log.end = cordon_log.memory + LOG_BYTES;
    __atomic_signal_fence(__ATOMIC_SEQ_CST);
    if (!cordon_log.valid) cordon_undo_abandon();
}

void cordon_undo_leave_handler(const char *target) {
    if (!cordon_log.handler_frame || (target > (const char *)THIS_FRAME && target < cordon_log.handler_frame)) return;
    cordon_log.handler_frame = NULL;
    cordon_log.pauses = 0;
}

bool cordon_undo_is_roomy(void) {
    return cordon_undo_log.cursor < cordon_log.memory + LOG_BYTES / 2 && cordon_log.action_count < ACTIONS_MAX / 2 &&
           cordon_log.deferred_bytes < DEFERRED_BYTES_MAX / 2;
}
