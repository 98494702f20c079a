/* A thread's checkpoint and its undo log.
 *
 * A thread has at most one checkpoint, and never keeps it past anything that the outside could have seen,
 * but for the replies that redo.c can make true again.
 * Nothing that the program asks for is delayed, except the reuse of freed memory, and what batch.c leaves queued.
 * So a request that trips no fault runs as it would have, and the log can be given up at any moment. */
#ifndef CORDON_CONTAIN_UNDO_H
#define CORDON_CONTAIN_UNDO_H

#include <signal.h>
#include <stdio.h>

#include "cordon_runtime.h"
#include "cordon_undo.h"
#include "registers.h"

enum {
    LOG_BYTES = 16 << 20,
    /* Inline code may write this far past `cordon_undo_log.end`. */
    LOG_SLACK_BYTES = 4096,
    REWIND_STACK_BYTES = 128 << 10,
    REPLIES_OFFSET = LOG_BYTES + LOG_SLACK_BYTES + REWIND_STACK_BYTES,
    REPLIES_BYTES_MAX = 4096,
    /* Each read of a batch peeks at its client's earlier bytes again, and a repeated run may spin on one that fails. */
    READS_MAX = 4096,
    ORIGIN_WORDS = 8,
    LOCKS_MAX = 16,
    LOOP_FRAMES_MAX = 12,
    FRESH_BLOCKS_MAX = 8,
    FRESH_STREAMS_MAX = 4,
};

enum checkpoint_kind {
    AT_CLIENT,     /* A read from a client, or a reply to it. After a rewind, that call fails. */
    AT_ATTEMPT,    /* The start of the program's hook. */
    AT_ALLOCATION, /* The first allocation since the log closed. It is only ever repeated. */
};

/* What `cordon_checkpoint` returns. */
enum resumption { FIRST_TIME, RESUME_FAILING, RESUME_REPEATING };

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

enum lock_kind { MUTEX, READ_LOCK, WRITE_LOCK };

/* A lock that the thread has taken or released since the checkpoint. */
struct lock {
    void *address;
    enum lock_kind kind;
    bool held;
    /* The thread has released it with stores under it. `releases` is its count of releases just after. */
    bool published;
    uint32_t releases;
    /* Releases it at a rewind. Null if it was held at the checkpoint. */
    struct action *release;
    char *cursor; /* The log's position when it was last taken. */
};

struct extent {
    char *start;
    char *end;
};

struct saved_frame {
    const char *low;
    const struct frame *frame;
    struct extent entries;
};

struct enlargement {
    uint64_t origin;
    size_t bytes;
    uint64_t earlier_origins; /* A Bloom filter of the others that get as many bytes. */
    size_t total_bytes;       /* What this run has added so far. */
};

/* A lock that the thread keeps through a redo, whether or not the program `is_holding` it. */
struct kept_lock {
    void *address;
    enum lock_kind kind;
    bool is_holding;
};

/* See redo.c. */
struct redo {
    enum { REDO_IDLE, REDO_REWINDING, REDO_RUNNING } stage;
    /* The length of the latest input. Zero unless the checkpoint is at a read. */
    size_t input_bytes;
    /* How many reads have followed the checkpoint's with no commit, and whether its client had no more for one. */
    size_t reads;
    bool has_drained;
    /* The bytes of replies since the checkpoint: in this run, and in the run that sent them. */
    size_t replied;
    size_t acknowledged;
    /* The inputs of the run that had the fault: the checkpoint's, and then its batch's. */
    size_t input_count;
    /* The search is over bytes of the last input, or if nothing was acknowledged, over whole inputs. */
    size_t prefix;
    size_t too_short;
    size_t too_long;
    bool leaves_a_byte;  /* Of each input that is withheld. */
    bool clears_inputs; /* The fault comes without any of them. */
    struct cordon_fault fault;
    sigset_t signal_mask;
    struct kept_lock kept[LOCKS_MAX];
    unsigned kept_count;
};

struct attempt;

struct undo {
    /* The log, then the stack that a rewind runs on, then the replies, then the actions. */
    char *memory;
    struct action *actions;
    size_t action_count;
    size_t deferred_bytes;

    /* A checkpoint exists. The log is open if, besides, the thread is not paused. */
    bool valid;
    unsigned pauses;
    enum checkpoint_kind kind;
    /* No input has been consumed since the checkpoint, so what followed it can run again. */
    bool repeatable;
    bool replies_vary; /* A repeated run would probably answer otherwise. */
    uint64_t arming;
    struct frame *checkpoint_frame;
    struct registers registers;
    enum resumption resumption;
    /* The outermost saved frame. A rewind takes this back through the earlier ones that have noted variables. */
    struct saved_frame saved_frame;
    /* The stack below this address has been filled since the checkpoint. */
    const char *fresh_stack_end;
    /* The latest blocks to be allocated since the checkpoint. */
    struct extent fresh_blocks[FRESH_BLOCKS_MAX];
    unsigned fresh_block_count;
    void (*release_block)(void *);
    const char *fresh_streams[FRESH_STREAMS_MAX];
    unsigned fresh_stream_count;
    struct attempt *attempt_at_checkpoint;
    int locks_held_at_checkpoint;
    /* A Bloom filter of the sites that have allocated since the checkpoint. */
    uint64_t origins[ORIGIN_WORDS];
    uint64_t latest_origin;
    char *strtok_position;
    struct lock locks[LOCKS_MAX];
    unsigned lock_count;
    bool has_claims; /* The turn counts as one. */
    uint64_t turn; /* Zero if it is not this thread's. */
    int locks_held_at_turn;

    /* The client that the running event handler has read from, if `owned`. */
    bool owned;
    int owner;
    uint32_t owner_connection;
    /* The event loop read from it directly, so no return marks the end of the handler. */
    bool owned_by_loop;
    bool owner_awaits_reply;
    /* The handler has read from another client too, and not answered it, so the work may be that one's. */
    bool is_handler_shared;
    uint64_t owner_input_ns; /* When the recorder took the input that a rewind would undo. */
    /* The frames that last waited for events. What they call is an event handler. */
    struct frame *loop_frames[LOOP_FRAMES_MAX];
    void *loop_returns[LOOP_FRAMES_MAX];
    unsigned loop_frame_count;
    bool has_polled; /* It has waited by `poll` or `select`. */
    int watcher; /* The epoll descriptor that it last waited on. */

    struct redo redo;
    struct attempt *attempt;
    int locks_held;
    /* The first few of those. */
    const void *holding[LOCKS_MAX];
    unsigned holding_count;
    /* It lasts from a rewind until the next commit. */
    struct enlargement enlargement;
    /* An allocation has been made to fail, and the thread has not yet waited or read again. */
    bool has_refused;
    sigset_t signal_mask;
};
extern __thread struct undo cordon_undo;

/* ---- log.c */

/* Gives up the checkpoint. Unlike `cordon_undo_commit`, it is safe in a signal handler and in the allocator. */
void cordon_undo_abandon(void);
/* Commits, and starts an empty log. It returns false if there is no memory for one. */
bool cordon_undo_begin(void);
/* Returns null, and gives up the checkpoint, if the log is closed or full. */
struct action *cordon_undo_note(void (*run)(void *), void *argument, bool at_commit);
/* Finds an action among the latest few, or returns null. */
struct action *cordon_undo_find(void (*run)(void *), const void *argument);
/* Whether at least half of the log is free. */
bool cordon_undo_is_roomy(void);
/* Whether every store since the log was at `cursor` went to memory that is newer than the checkpoint. No other
 * thread can know of such memory, unless a store to older memory has told it. */
bool cordon_undo_is_private_since(const char *cursor);
/* Whether the thread has made only a few stores since the log was at `cursor`. */
bool cordon_undo_is_short_since(const char *cursor);
/* Whether a rewind would free or overwrite the object at this address. */
bool cordon_undo_would_destroy(const char *address);
/* Undoes the whole log. It must run on another stack than the thread's own. */
void cordon_undo_apply(void);

/* ---- checkpoint.c */

/* Makes every thread's present checkpoint useless. */
void cordon_undo_invalidate(void);
/* For leaving the handler of a fault's signal by a jump. */
void cordon_unblock_fault_signals(void);
/* Whether a checkpoint could be taken. */
bool cordon_undo_wanted(void);
/* Takes a checkpoint in the function of `frame`, which logs its stores from now on. Only the runtime's own
 * frames may lie below that one. It returns again after a rewind. */
enum resumption cordon_checkpoint(enum checkpoint_kind kind, struct frame *frame);
/* Has this frame's return call `cordon_undo_leave`, and so each outer one's. */
void cordon_watch_return(const struct frame *frame);
/* Compiled code calls this before it returns to a frame that has not run since the checkpoint. */
void cordon_undo_leave(struct frame *frame);
/* The same, from a frame with variables that other threads may have changed since it was saved. */
void cordon_undo_leave_noted(struct frame *frame);
/* Compiled code calls this before it allocates, if the log is closed. */
void cordon_undo_allocating(void);
bool cordon_undo_is_loop(const struct frame *frame);
/* Notes that `frame` is about to wait for events. */
void cordon_undo_waiting(struct frame *frame);
/* Whether the checkpoint can be rewound to. If so, the thread is now committed to `cordon_rewind`. */
bool cordon_prepare_rewind(void);
_Noreturn void cordon_rewind(enum resumption resumption);

/* ---- logged_files.c */

/* Commits, unless the stream is the server's own log. Null means standard output. */
void cordon_undo_print(FILE *stream);

/* ---- contain.c */

_Noreturn void cordon_end_worker(const struct cordon_fault *fault);

/* ---- batch.c */

/* How many inputs have followed the checkpoint's. */
size_t cordon_batch_count(void);
/* Takes those from the kernel, and so gives up the checkpoint. */
void cordon_batch_settle(void);

/* ---- redo.c */

/* Returns only if the fault is left to the other means. */
void cordon_try_redoing(const struct cordon_fault *fault, bool intact);
/* Finds the input that the fault needs, and drops its client. It returns only if it cannot search, or has done so. */
void cordon_try_blaming(const struct cordon_fault *fault);
/* Comes first in a commit. It does not return if a repeated run has not yet given all the earlier replies. */
void cordon_redo_committing(void);
/* Whether `cordon_contain_wind_down` has succeeded since the last `cordon_allow_redos`. */
bool cordon_is_wound_down(void);
void cordon_allow_redos(void);

/* ---- locks.c */

/* Takes back the locks that the thread has released since the checkpoint. It fails if another thread has had
 * one of them, and so may have seen what a rewind would undo. */
bool cordon_retake_locks(void);
/* Notes that a fault has been stopped, or a signature has arrived. For a while, threads then wait for each other's commits. */
void cordon_expect_faults(void);
void cordon_withdraw_claims(void);
/* Follows `cordon_retake_locks`. No other thread gets those locks until the second call. */
void cordon_keep_locks(void);
void cordon_release_kept_locks(void);

static inline uint64_t *origin_word(uint64_t origin) { return &cordon_undo.origins[origin / 64 % ORIGIN_WORDS]; }
static inline uint64_t origin_bit(uint64_t origin) { return (uint64_t)1 << origin % 64; }

#endif
