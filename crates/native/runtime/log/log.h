/* A thread's undo log, as contain/ sees it. `cordon_undo.h` has the calls that compiled code and checks/ make. */
#ifndef CORDON_LOG_H
#define CORDON_LOG_H

#include "cordon_undo.h"

enum {
    LOG_BYTES = 16 << 20,
    /* Inline code may write this far past `cordon_undo_log.end`. */
    LOG_SLACK_BYTES = 4096,
    REWIND_STACK_BYTES = 128 << 10,
    REPLIES_OFFSET = LOG_BYTES + LOG_SLACK_BYTES + REWIND_STACK_BYTES,
    REPLIES_BYTES_MAX = 64 << 10,
    READINGS_OFFSET = REPLIES_OFFSET + REPLIES_BYTES_MAX,
    READINGS_BYTES_MAX = 64 << 10,
    DISPLACED_OFFSET = READINGS_OFFSET + READINGS_BYTES_MAX,
    STAGED_BYTES_MAX = LOG_BYTES / 8,
    SHOWN_OFFSET = DISPLACED_OFFSET + STAGED_BYTES_MAX,
    SHOWN_BYTES = 640 << 10,
    ACTIONS_OFFSET = SHOWN_OFFSET + SHOWN_BYTES,
    ORIGIN_WORDS = 8,
    FRESH_BLOCKS_MAX = 8,
    REFUSALS_MAX = 16,
    /* An entry is the old bytes, padded to 8, and then a word with their address and size. */
    SIZE_SHIFT = 48,
    USUAL_SIZE = 8,
};

/* What the frame pointer of a logging function points to. */
struct frame {
    struct frame *caller;
    void *return_address;
};
#define THIS_FRAME ((struct frame *)__builtin_frame_address(0))

/* Something to do at a rewind or at the commit. */
struct action {
    void (*run)(void *); /* Null once cancelled. */
    void *argument;
    char *cursor; /* The log's position when it was noted. */
    bool at_commit;
};

struct extent {
    char *start;
    char *end;
};

/* How a repeated run's allocations differ from the first's. It lasts from a rewind until the next commit. */
struct enlargement {
    uint64_t origin;
    size_t bytes;
    uint64_t earlier_origins; /* A Bloom filter of the others that get as many bytes. */
    size_t total_bytes;       /* What this run has added so far. */
    unsigned refusal_count;
    bool is_refusal_futile;
};

struct log {
    /* The log, then the stack that a rewind runs on, then the replies, the readings, what the input displaced,
     * the variables that others may see, and the actions. */
    char *memory;
    struct action *actions;
    size_t action_count;
    size_t deferred_bytes;
    /* When the log was last long, and whether it has kept the pages for that. */
    uint64_t long_at_ms;
    bool keeps_pages;
    /* A checkpoint exists. The log is open if, besides, the thread is not paused. */
    bool valid;
    unsigned pauses;
    /* The frame of the outermost running signal handler, if nothing else has paused the log. */
    const char *handler_frame;
    /* The latest blocks to be allocated since the checkpoint. */
    struct extent fresh_blocks[FRESH_BLOCKS_MAX];
    unsigned fresh_block_count;
    void (*release_block)(void *);
    /* A Bloom filter of the sites that have allocated since the checkpoint. */
    uint64_t origins[ORIGIN_WORDS];
    uint64_t latest_allocation; /* Its site, plus its number since the checkpoint. */
    struct enlargement enlargement;
    uint64_t refusals[REFUSALS_MAX];
    /* An allocation has been made to fail, and its request has not ended. */
    bool has_refused;
};
extern __thread struct log cordon_log;

static inline size_t padded(size_t size) { return (size + 7) & ~(size_t)7; }
static inline uint64_t *origin_word(uint64_t origin) { return &cordon_log.origins[origin / 64 % ORIGIN_WORDS]; }
static inline uint64_t origin_bit(uint64_t origin) { return (uint64_t)1 << origin % 64; }

/* Gives up the checkpoint. Unlike `cordon_undo_commit`, it is safe in a signal handler and in the allocator. */
void cordon_undo_abandon(void);
/* Commits, and starts an empty log. It returns false if there is no memory for one. */
bool cordon_undo_begin(void);
/* Maps memory that costs nothing until it is touched, or returns null. */
char *cordon_map_sparse(size_t bytes);
/* Null if there is no memory. `bytes` is the same in every call. The caller unmaps the log. */
char *cordon_undo_map_log(size_t bytes);
/* Returns null, and gives up the checkpoint, if the log is closed or full. */
struct action *cordon_undo_note(void (*run)(void *), void *argument, bool at_commit);
/* Whether at least half of the log is free. */
bool cordon_undo_is_roomy(void);
/* Empties the log, and gives back the pages of one that has grown long. */
void cordon_undo_give_back_pages(void);
bool cordon_undo_in_fresh_block(const char *address, size_t size);
/* Whether this is in a function that logs its stores. */
bool cordon_is_clone(const char *code);

#endif
