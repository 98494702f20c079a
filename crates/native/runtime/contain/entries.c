/* Reads the undo log back: to say what the work has changed, and to undo that. */
#include <malloc.h>
#include <string.h>
#include <sys/single_threaded.h>

#include "undo.h"

enum {
    SEARCHED_ACTIONS_MAX = 256,
    /* Enough to put input in a buffer and its client in a queue. */
    FEW_ENTRIES = 32,
};

struct action *cordon_undo_find(void (*run)(void *), const void *argument) {
    size_t count = cordon_undo_open() ? cordon_log.action_count : 0;
    for (size_t back = 1; back + cordon_undo.checkpoint.action_count <= count && back <= SEARCHED_ACTIONS_MAX; back++) {
        struct action *action = &cordon_log.actions[count - back];
        if (action->run == run && action->argument == argument) return action;
    }
    return NULL;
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
    if (cordon_undo_in_fresh_block(address, 1)) return true;
    return address >= cordon_stack_bottom() && address < undo->fresh_stack_end;
}

bool cordon_undo_is_private_since(const char *cursor) {
    for (const char *at = cordon_undo_log.cursor; at > cursor; at = entry_before(at).old)
        if (!is_fresh(entry_before(at).address)) return false;
    return true;
}

bool cordon_undo_is_lasting(const char *address) {
    const bool is_runtimes = (uintptr_t)address - (uintptr_t)&cordon_undo < sizeof cordon_undo ||
                             (uintptr_t)address - (uintptr_t)owner() < sizeof *owner();
    return !is_fresh(address) && !cordon_is_in_own_stack(address) && !is_runtimes;
}

bool cordon_undo_has_stored_to(bool matches(const char *)) {
    for (const char *at = cordon_undo_log.cursor; cordon_log.valid && at > cordon_undo.checkpoint.cursor; at = entry_before(at).old)
        if (matches(entry_before(at).address)) return true;
    return false;
}

bool cordon_undo_is_short_since(const char *cursor) {
    const char *at = cordon_undo_log.cursor;
    for (int count = 0; at > cursor && count < FEW_ENTRIES; count++) at = entry_before(at).old;
    return at <= cursor;
}

bool cordon_undo_is_newer(const char *address) {
    if (is_fresh(address)) return true;
    for (const struct action *action = cordon_log.actions; action < cordon_log.actions + cordon_log.action_count; action++)
        if (action->run && action->run == cordon_log.release_block &&
            (uintptr_t)address - (uintptr_t)action->argument < malloc_usable_size(action->argument))
            return true;
    return false;
}

bool cordon_undo_would_overwrite(const char *address) {
    for (const char *at = cordon_undo_log.cursor; at > cordon_log.memory; at = entry_before(at).old) {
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
    for (size_t left = cordon_log.action_count; left > undo->checkpoint.action_count; left--) {
        const struct action *action = &cordon_log.actions[left - 1];
        undo_stores(action->cursor);
        if (!action->at_commit && action->run) action->run(action->argument);
    }
    undo_stores(undo->checkpoint.cursor);
    if (undo->checkpoint.cursor == cordon_log.memory) {
        cordon_undo_log.cursor = longest;
        cordon_undo_give_back_pages();
        cordon_log.deferred_bytes = 0;
    }
    cordon_log.action_count = undo->checkpoint.action_count;
}
