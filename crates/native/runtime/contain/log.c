/* The undo log. Each entry is the old bytes, padded to 8, and then a word with their address and size. */
#include <errno.h>
#include <malloc.h>
#include <pthread.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/single_threaded.h>

#include "cordon_copy.h"
#include "cordon_runtime.h"
#include "undo.h"

enum {
    ACTIONS_MAX = 1 << 16,
    SEARCHED_ACTIONS_MAX = 256,
    /* The most freed memory that may wait for a commit. */
    DEFERRED_BYTES_MAX = 16 << 20,
    /* The most that one run adds to its blocks. One site may allocate thousands. */
    ENLARGED_BYTES_MAX = 32 << 20,
    /* A commit gives back the pages of a log that has grown longer than this. */
    RESIDENT_BYTES_MAX = 256 << 10,
    ENTRY_BYTES_MAX = 1 << 15,
    SIZE_SHIFT = 48,
    USUAL_SIZE = 8,
    /* Enough to put input in a buffer and its client in a queue. */
    FEW_ENTRIES = 32,
    MEMORY_BYTES = ACTIONS_OFFSET + ACTIONS_MAX * sizeof(struct action),
};

__thread struct cordon_undo_log cordon_undo_log;
__thread struct undo cordon_undo;

static pthread_key_t memory_key;

static size_t padded(size_t size) { return (size + 7) & ~(size_t)7; }

void cordon_undo_abandon(void) {
    cordon_undo.valid = false;
    cordon_undo_log.end = NULL;
}

static void give_back_pages(void) {
    struct undo *undo = &cordon_undo;
    if (cordon_undo_log.cursor > undo->memory + RESIDENT_BYTES_MAX)
        madvise(undo->memory + RESIDENT_BYTES_MAX, LOG_BYTES - RESIDENT_BYTES_MAX, MADV_DONTNEED);
    if (undo->action_count * sizeof(struct action) > RESIDENT_BYTES_MAX)
        madvise(undo->actions, ACTIONS_MAX * sizeof(struct action), MADV_DONTNEED);
    cordon_undo_log.cursor = undo->memory;
}

void cordon_undo_commit(void) {
    struct undo *undo = &cordon_undo;
    if (!undo->pauses) cordon_redo_committing();
    cordon_undo_abandon();
    if (!undo->pauses) cordon_batch_settle();
    if (undo->shown_count && !undo->pauses) cordon_forget_shown(false);
    if (undo->has_claims) cordon_withdraw_claims();
    undo->enlargement = (struct enlargement){0};
    if (undo->pauses || (!undo->action_count && cordon_undo_log.cursor <= undo->memory + RESIDENT_BYTES_MAX)) return;
    int saved_errno = errno;
    undo->pauses++;
    for (struct action *action = undo->actions; action < undo->actions + undo->action_count; action++)
        if (action->at_commit) action->run(action->argument);
    give_back_pages();
    undo->action_count = 0;
    undo->deferred_bytes = 0;
    undo->pauses--;
    errno = saved_errno;
}

static void end_thread(void *memory) {
    cordon_undo.pauses = 0;
    cordon_undo_commit();
    munmap(memory, MEMORY_BYTES);
    /* Other destructors of the thread may still run, and must take no checkpoint. */
    cordon_undo = (struct undo){.pauses = 1};
    cordon_undo_log = (struct cordon_undo_log){0};
}

__attribute__((constructor(101))) static void start_log(void) { pthread_key_create(&memory_key, end_thread); }

static bool reserve(void) {
    int saved_errno = errno;
    char *memory = cordon_undo_map_log(MEMORY_BYTES);
    if (memory) {
        cordon_undo.memory = memory;
        cordon_undo.actions = (struct action *)(memory + ACTIONS_OFFSET);
        pthread_setspecific(memory_key, memory);
    }
    errno = saved_errno;
    return memory;
}

bool cordon_undo_begin(void) {
    struct undo *undo = &cordon_undo;
    cordon_undo_commit();
    if (!undo->memory && !reserve()) return false;
    cordon_undo_log.cursor = undo->memory;
    return true;
}

void cordon_undo_open_here(void) {
    struct undo *undo = &cordon_undo;
    if (!undo->valid) {
        undo->lock_count = undo->fresh_stream_count = 0;
        undo->has_forgotten_lock = undo->has_looked_outside = false;
        cordon_undo_log.has_used_atomics = false;
        undo->redo.readings_used = 0;
    }
    undo->checkpoint.cursor = cordon_undo_log.cursor;
    undo->checkpoint.action_count = undo->action_count;
    undo->checkpoint.stack_end = NULL;
    undo->checkpoint.is_spoiled = false;
    undo->latest_allocation = cordon_undo_log.allocations = 0;
    undo->enlargement.total_bytes = 0;
    undo->fresh_block_count = 0;
    memset(undo->origins, 0, sizeof undo->origins);
    if (undo->redo.replied) return; /* It is open already, unless a signal has just closed it. */
    cordon_undo_log.end = undo->memory + LOG_BYTES;
    /* A signal handler that runs before this line leaves `end` null, and a rewind needs both. */
    __atomic_signal_fence(__ATOMIC_SEQ_CST);
    undo->valid = true;
    if (!cordon_undo_open()) cordon_undo_abandon();
}

static inline void append(const char *from, size_t size) {
    char *entry = cordon_undo_log.cursor;
    cordon_copy(entry, from, size);
    *(uint64_t *)(entry + padded(size)) = (uintptr_t)from | (size ^ USUAL_SIZE) << SIZE_SHIFT;
    cordon_undo_log.cursor = entry + padded(size) + sizeof(uint64_t);
}

static bool in_fresh_block(const char *address, size_t size) {
    const struct undo *undo = &cordon_undo;
    for (unsigned index = 0; index < undo->fresh_block_count && index < FRESH_BLOCKS_MAX; index++) {
        struct extent block = undo->fresh_blocks[index];
        if (address >= block.start && address < block.end) return size <= (size_t)(block.end - address);
    }
    return false;
}

/* The pass calls this before a lock is initialised. Any other memory may be in another thread's or process's sight. */
void cordon_undo_new_lock(const char *lock) {
    if (!in_fresh_block(lock, sizeof(pthread_mutex_t))) cordon_undo_commit();
}

__attribute__((noinline)) static void save_any(const void *address, size_t size) {
    const struct cordon_undo_log *log = &cordon_undo_log;
    /* A rewind frees such a block, whatever it holds. */
    if (!address || in_fresh_block(address, size)) return;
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
    struct undo *undo = &cordon_undo;
    if (!cordon_undo_open()) return NULL;
    if (undo->action_count == ACTIONS_MAX || cordon_undo_log.cursor >= cordon_undo_log.end) {
        cordon_undo_abandon();
        return NULL;
    }
    cordon_undo_log.actions++;
    undo->actions[undo->action_count] = (struct action){run, argument, cordon_undo_log.cursor, at_commit};
    return &undo->actions[undo->action_count++];
}

struct action *cordon_undo_find(void (*run)(void *), const void *argument) {
    size_t count = cordon_undo_open() ? cordon_undo.action_count : 0;
    for (size_t back = 1; back + cordon_undo.checkpoint.action_count <= count && back <= SEARCHED_ACTIONS_MAX; back++) {
        struct action *action = &cordon_undo.actions[count - back];
        if (action->run == run && action->argument == argument) return action;
    }
    return NULL;
}

void cordon_undo_at_rewind(void (*action)(void *), void *argument) { cordon_undo_note(action, argument, false); }

void cordon_undo_allocated(void *block, size_t bytes, void (*release)(void *)) {
    struct undo *undo = &cordon_undo;
    if (!cordon_undo_note(release, block, false)) return;
    undo->release_block = release;
    undo->fresh_blocks[undo->fresh_block_count++ % FRESH_BLOCKS_MAX] = (struct extent){block, (char *)block + bytes};
}

size_t cordon_undo_enlargement(uint64_t origin) {
    struct undo *undo = &cordon_undo;
    if (undo->pauses) return 0;
    if (origin) undo->latest_allocation = origin + cordon_undo_log.allocations;
    *origin_word(origin) |= origin_bit(origin);
    struct enlargement *enlargement = &undo->enlargement;
    for (unsigned index = 0; origin && index < enlargement->refusal_count; index++)
        if (undo->refusals[index] == undo->latest_allocation) return undo->has_refused = true, CORDON_UNDO_REFUSED;
    if (origin != enlargement->origin && !(enlargement->earlier_origins & origin_bit(origin))) return 0;
    enlargement->total_bytes += enlargement->bytes;
    return enlargement->total_bytes <= ENLARGED_BYTES_MAX ? enlargement->bytes : 0;
}

bool cordon_undo_at_commit(void (*action)(void *), void *argument, size_t bytes) {
    if (cordon_undo_open() && (cordon_undo.deferred_bytes += bytes) > DEFERRED_BYTES_MAX) cordon_undo_abandon();
    return cordon_undo_note(action, argument, true) != NULL;
}

void cordon_undo_pause(void) {
    cordon_undo.pauses++;
    cordon_undo_log.end = NULL;
}

void cordon_undo_unpause(void) {
    struct undo *undo = &cordon_undo;
    if (undo->pauses) undo->pauses--;
    if (undo->pauses || !undo->valid) return;
    cordon_undo_log.end = undo->memory + LOG_BYTES;
    __atomic_signal_fence(__ATOMIC_SEQ_CST);
    if (!undo->valid) cordon_undo_abandon();
}

bool cordon_undo_is_roomy(void) {
    const struct undo *undo = &cordon_undo;
    return cordon_undo_log.cursor < undo->memory + LOG_BYTES / 2 && undo->action_count < ACTIONS_MAX / 2 &&
           undo->deferred_bytes < DEFERRED_BYTES_MAX / 2;
}

struct entry {
    char *address;
    size_t size;
    char *old;
};

static struct entry entry_before(const char *cursor) {
    uint64_t word = ((const uint64_t *)cursor)[-1];
    size_t size = word >> SIZE_SHIFT ^ USUAL_SIZE;
    char *address = (char *)(word & (((uint64_t)1 << SIZE_SHIFT) - 1));
    return (struct entry){address, size, (char *)cursor - sizeof word - padded(size)};
}

static bool holds_saved_frame(struct entry entry) {
    return entry.old >= cordon_undo.saved_frame.entries.start && entry.old < cordon_undo.saved_frame.entries.end;
}

static bool is_fresh(const char *address) {
    const struct undo *undo = &cordon_undo;
    if (in_fresh_block(address, 1)) return true;
    return address >= cordon_stack_bottom() && address < undo->fresh_stack_end;
}

bool cordon_undo_is_private_since(const char *cursor) {
    for (const char *at = cordon_undo_log.cursor; at > cursor; at = entry_before(at).old)
        if (!is_fresh(entry_before(at).address)) return false;
    return true;
}

bool cordon_undo_is_lasting(const char *address) {
    return !is_fresh(address) && !cordon_is_in_own_stack(address) && (uintptr_t)address - (uintptr_t)&cordon_undo >= sizeof cordon_undo;
}

bool cordon_undo_has_stored_to(bool matches(const char *)) {
    for (const char *at = cordon_undo_log.cursor; cordon_undo.valid && at > cordon_undo.checkpoint.cursor; at = entry_before(at).old)
        if (matches(entry_before(at).address)) return true;
    return false;
}

bool cordon_undo_is_short_since(const char *cursor) {
    const char *at = cordon_undo_log.cursor;
    for (int count = 0; at > cursor && count < FEW_ENTRIES; count++) at = entry_before(at).old;
    return at <= cursor;
}

bool cordon_undo_is_newer(const char *address) {
    const struct undo *undo = &cordon_undo;
    if (is_fresh(address)) return true;
    for (const struct action *action = undo->actions; action < undo->actions + undo->action_count; action++)
        if (action->run && action->run == undo->release_block &&
            (uintptr_t)address - (uintptr_t)action->argument < malloc_usable_size(action->argument))
            return true;
    return false;
}

bool cordon_undo_would_overwrite(const char *address) {
    for (const char *at = cordon_undo_log.cursor; at > cordon_undo.memory; at = entry_before(at).old) {
        struct entry entry = entry_before(at);
        if ((uintptr_t)address - (uintptr_t)entry.address < entry.size && !holds_saved_frame(entry)) return true;
    }
    return false;
}

/* A function describes, inside its own frame, each variable whose address it gives away. */
struct variable_note {
    uintptr_t seal; /* The note's own address, XOR the frame's return address, XOR VARIABLE_NOTE_SEAL. */
    uint32_t size;
    int32_t offset; /* From the note to the variable. */
};
static const uintptr_t VARIABLE_NOTE_SEAL = 0x5ea1c04d0f4a3e51;

/* Finds the first noted variable of the saved frame that ends after `address`. */
static struct extent next_variable(const char *address, char *limit) {
    const struct frame *frame = cordon_undo.saved_frame.frame;
    struct extent next = {limit, limit};
    for (const char *at = cordon_undo.saved_frame.low; at + sizeof(struct variable_note) <= (const char *)frame; at += 8) {
        const struct variable_note *note = (const struct variable_note *)at;
        if (note->seal != ((uintptr_t)note ^ (uintptr_t)frame->return_address ^ VARIABLE_NOTE_SEAL)) continue;
        char *start = (char *)note + note->offset;
        if (start + note->size > address && start < next.start) next = (struct extent){start, start + note->size};
    }
    return next;
}

/* Other threads may share a frame's variables, as they often do those of `main`. This thread's stores to them
 * are in the log one by one, so only the rest is put back. */
static void restore_around_variables(struct entry entry) {
    for (char *at = entry.address, *end = at + entry.size; at < end;) {
        struct extent variable = next_variable(at, end);
        if (variable.start > at) memcpy(at, entry.old + (at - entry.address), variable.start - at);
        at = variable.end;
    }
}

static void undo_stores(const char *down_to) {
    struct cordon_undo_log *log = &cordon_undo_log;
    while (log->cursor > down_to) {
        struct entry entry = entry_before(log->cursor);
        log->cursor = entry.old;
        if (holds_saved_frame(entry) && !__libc_single_threaded)
            restore_around_variables(entry);
        else if (memcmp(entry.address, entry.old, entry.size) != 0) /* The store may have faulted on read-only memory. */
            memcpy(entry.address, entry.old, entry.size);
    }
}

void cordon_undo_apply(void) {
    struct undo *undo = &cordon_undo;
    char *longest = cordon_undo_log.cursor;
    cordon_undo_abandon();
    for (size_t left = undo->action_count; left > undo->checkpoint.action_count; left--) {
        const struct action *action = &undo->actions[left - 1];
        undo_stores(action->cursor);
        if (!action->at_commit && action->run) action->run(action->argument);
    }
    undo_stores(undo->checkpoint.cursor);
    if (undo->checkpoint.cursor == undo->memory) {
        cordon_undo_log.cursor = longest;
        give_back_pages();
        undo->deferred_bytes = 0;
    }
    undo->action_count = undo->checkpoint.action_count;
}
