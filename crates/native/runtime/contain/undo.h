/* A thread's checkpoint and its undo log.
 *
 * Work is *committed*, and never undone, once anyone else may have seen it. A reply commits all that came before it,
 * with one exception: redo.c may run answered work again while nobody else can have seen or changed anything it used.
 *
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
    REPLIES_BYTES_MAX = 64 << 10,
    READINGS_OFFSET = REPLIES_OFFSET + REPLIES_BYTES_MAX,
    READINGS_BYTES_MAX = 64 << 10,
    DISPLACED_OFFSET = READINGS_OFFSET + READINGS_BYTES_MAX,
    STAGED_BYTES_MAX = LOG_BYTES / 8,
    SHOWN_OFFSET = DISPLACED_OFFSET + STAGED_BYTES_MAX,
    SHOWN_BYTES = 640 << 10,
    ACTIONS_OFFSET = SHOWN_OFFSET + SHOWN_BYTES,
    /* Each read of a batch peeks at its client's earlier bytes again, and a repeated run may spin on one that fails. */
    READS_MAX = 4096,
    ORIGIN_WORDS = 8,
    LOCKS_MAX = 16,
    LOOP_FRAMES_MAX = 12,
    FRESH_BLOCKS_MAX = 8,
    FRESH_STREAMS_MAX = 4,
    REFUSALS_MAX = 16,
    QUEUES_MAX = 4,
};

enum checkpoint_kind {
    AT_READ,       /* A read from the owner. After a rewind, that call fails. */
    AT_REPLY,      /* A reply to the owner, likewise. */
    AT_BACK_END,   /* A read from a back end, on the owner's behalf. */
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

/* A lock that the thread has taken or released since the log began. */
struct lock {
    void *address;
    enum lock_kind kind; /* How it was last taken. */
    /* How many times the program holds it now, and held it at the checkpoint and at the start of the log. */
    uint8_t depth, depth_at_checkpoint, depth_at_start;
    /* Since the checkpoint, the thread has released it with stores under it, which writers or readers may then see. */
    bool shows_writers, shows_readers;
    /* Since the start of the log, the thread has had it alone, and another thread has had it in a way that conflicts. */
    bool was_exclusive, is_stale;
    uint64_t releases; /* Its count, if no other thread has had it since this one last did. */
    struct action *release; /* Releases it at a rewind, if it has been taken since the checkpoint. */
    /* The log's position, and the count of atomic operations, when it was last taken. */
    char *cursor;
    size_t atomic_count;
};

struct holdings {
    int count;
    /* The first few of the locks that the program holds. */
    unsigned listed;
    const void *locks[LOCKS_MAX];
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

/* How a repeated run's allocations differ from the first's. It lasts from a rewind until the next commit. */
struct enlargement {
    uint64_t origin;
    size_t bytes;
    uint64_t earlier_origins; /* A Bloom filter of the others that get as many bytes. */
    size_t total_bytes;       /* What this run has added so far. */
    unsigned refusal_count;
    bool is_refusal_futile;
};

/* A lock that the thread keeps through a redo, even while the program's own `depth` is zero. */
struct kept_lock {
    void *address;
    enum lock_kind kind;
    int depth;
};

struct attempt;

struct checkpoint {
    enum checkpoint_kind kind;
    struct frame *frame;
    struct registers registers;
    /* Where it is in the log. Only a reply that redo.c keeps has anything before it. */
    char *cursor;
    size_t action_count;
    const char *stack_end; /* The highest `fresh_stack_end` since. */
    struct attempt *attempt;
    struct holdings holdings;
    bool is_spoiled; /* No rewind may end here, though one may pass on its way to the read. */
    bool answers_attack; /* It is at a reply, and the fault needs no more input than that reply did. */
};

/* See sequel.c. */
struct sequel {
    size_t bytes, used;
    bool is_whole;  /* It has all that was read since the checkpoint. */
    bool is_needed; /* A search has undone those reads. */
    bool is_due;    /* The search's last run has yet to make them again. */
};

/* See redo.c. */
struct redo {
    enum { REDO_IDLE, REDO_REWINDING, REDO_RUNNING } stage;
    /* The length of the latest input. Zero unless the checkpoint is at a read. */
    size_t input_bytes;
    /* How many reads have followed the checkpoint's with no commit, and whether its client had no more for one. */
    size_t reads;
    bool has_drained;
    struct sequel sequel;
    /* The bytes of replies since the checkpoint: in this run, and in the run that sent them. */
    size_t replied;
    size_t acknowledged;
    /* The inputs of the run that had the fault: the checkpoint's, and then its batch's. */
    size_t input_count;
    int source; /* The checkpoint's descriptor. */
    /* The search is over bytes of the last input, or if nothing was acknowledged, over whole inputs. */
    size_t prefix;
    size_t too_short;
    size_t too_long;
    bool leaves_a_byte;  /* Of each input that is withheld. */
    bool clears_inputs; /* The fault comes without any of them. */
    bool is_confirming; /* This run has the shortest prefix that gives every reply. */
    bool answers_attack; /* That prefix has the fault too. */
    /* Where the text ends that this run's prefix cuts, and the same for that shortest prefix. */
    size_t text_end, boundary;
    bool has_reached_wait;
    unsigned stalls;
    /* The bytes of the clocks' and generators' readings: in this run, and in the run that had the fault. */
    size_t readings_used, readings_known;
    struct cordon_fault fault;
    sigset_t signal_mask;
    struct kept_lock kept[LOCKS_MAX];
    unsigned kept_count;
};

struct undo {
    /* The log, then the stack that a rewind runs on, then the replies, the readings, what the input displaced,
     * the variables that others may see, and the actions. */
    char *memory;
    struct action *actions;
    size_t action_count;
    size_t deferred_bytes;

    /* A checkpoint exists. The log is open if, besides, the thread is not paused. */
    bool valid;
    unsigned pauses;
    struct checkpoint checkpoint;
    struct checkpoint read_checkpoint; /* The one at the start of the log, if `redo.replied`. */
    /* No input has been consumed since the checkpoint, so what followed it can run again. */
    bool repeatable;
    bool has_looked_outside; /* The work has used something that others may change unnoticed, such as a file. */
    size_t atomic_count;
    uint64_t arming;
    enum resumption resumption;
    /* The outermost saved frame. A rewind takes this back through the earlier ones that have noted variables. */
    struct saved_frame saved_frame;
    /* The stack below this address has been filled since the checkpoint. */
    const char *fresh_stack_end;
    /* The latest blocks to be allocated since the checkpoint. */
    struct extent fresh_blocks[FRESH_BLOCKS_MAX];
    unsigned fresh_block_count;
    void (*release_block)(void *);
    struct {
        const char *start;
        const char *cursor; /* The log's position when it was made. */
    } fresh_streams[FRESH_STREAMS_MAX];
    unsigned fresh_stream_count;
    /* A Bloom filter of the sites that have allocated since the checkpoint. */
    uint64_t origins[ORIGIN_WORDS];
    uint64_t latest_allocation; /* Its site, plus its number since the checkpoint. */
    struct lock locks[LOCKS_MAX];
    unsigned lock_count;
    bool has_forgotten_lock;
    unsigned shown_count; /* See sightings.c. */
    bool has_claims; /* The turn counts as one. */
    uint64_t turn; /* Zero if it is not this thread's. */
    int locks_held_at_turn;

    /* The client that the running event handler has read from, if `owned`. */
    bool owned;
    int owner;
    uint32_t owner_connection;
    /* No return marks the end of its handler, as when the event loop read from it directly. */
    bool owned_by_loop;
    bool owner_awaits_reply;
    /* The handler has read from another client too, and not answered it, so the work may be that one's. */
    bool is_handler_shared;
    bool has_heard_back_end;
    bool has_awaited_owner; /* The thread has since waited for its next request, so the work may be a timer's. */
    bool has_left_handler; /* The owner's handler has returned, but the loop has not waited since. */
    uint64_t owner_input_ns; /* When the recorder took the input that a rewind would undo. */
    /* The outermost return that was watched for the owner before a later checkpoint. Its handler runs until then at least. */
    uintptr_t handler_top;
    bool has_waited; /* For any descriptor, since the owner's input. A library that does so may be an event loop. */
    /* The frames that last waited for events. What they call is an event handler. */
    struct frame *loop_frames[LOOP_FRAMES_MAX];
    void *loop_returns[LOOP_FRAMES_MAX];
    unsigned loop_frame_count;
    /* What containment has found out about the owner. No rewind undoes it. */
    enum { UNJUDGED, CLEARED, SUSPECTED } verdict;
    bool is_owner_dropped;
    /* What the thread has waited on while it had no client, and so may get its work from. */
    const void *queues[QUEUES_MAX];
    unsigned queue_count;
    bool accepts; /* It accepts its own clients. */
    int watcher; /* The epoll descriptor that it last waited on. */

    struct redo redo;
    struct attempt *attempt;
    struct holdings holdings;
    struct enlargement enlargement;
    uint64_t refusals[REFUSALS_MAX];
    /* An allocation has been made to fail, and its request has not ended. */
    bool has_refused;
    /* A reply has been sent since the last input or wait, so the work that follows may have been acknowledged. */
    bool has_replied;
    sigset_t signal_mask;
    /* While a crash is judged in its signal's handler, the mask of the code that crashed. */
    const sigset_t *crash_mask;
};
extern __thread struct undo cordon_undo;

/* ---- log.c */

/* Gives up the checkpoint. Unlike `cordon_undo_commit`, it is safe in a signal handler and in the allocator. */
void cordon_undo_abandon(void);
/* Commits, and starts an empty log. It returns false if there is no memory for one. */
bool cordon_undo_begin(void);
/* Maps memory that costs nothing until it is touched, or returns null. */
char *cordon_map_sparse(size_t bytes);
/* Null if there is no memory. `bytes` is the same in every call. The caller unmaps the log. */
char *cordon_undo_map_log(size_t bytes);
/* Opens the log for a checkpoint at its present position. */
void cordon_undo_open_here(void);
/* Returns null, and gives up the checkpoint, if the log is closed or full. */
struct action *cordon_undo_note(void (*run)(void *), void *argument, bool at_commit);
/* Finds an action among the latest few, or returns null. */
struct action *cordon_undo_find(void (*run)(void *), const void *argument);
/* Whether at least half of the log is free. */
bool cordon_undo_is_roomy(void);
/* Whether every store since the log was at `cursor` went to memory that is newer than the checkpoint. No other
 * thread can know of such memory, unless a store to older memory has told it. */
bool cordon_undo_is_private_since(const char *cursor);
/* Whether this is neither in a new block nor on the thread's own stack. */
bool cordon_undo_is_lasting(const char *address);
/* Whether any store since the checkpoint went to an address that `matches`. */
bool cordon_undo_has_stored_to(bool matches(const char *));
/* Whether the thread has made only a few stores since the log was at `cursor`. */
bool cordon_undo_is_short_since(const char *cursor);
/* Whether the object at this address is newer than the log, so that a rewind discards it. */
bool cordon_undo_is_newer(const char *address);
bool cordon_undo_would_overwrite(const char *address);
/* Undoes the log back to the checkpoint. It must run on another stack than the thread's own. */
void cordon_undo_apply(void);

/* ---- checkpoint.c */

/* Makes every thread's present checkpoint useless. */
void cordon_undo_invalidate(void);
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
bool cordon_is_clone(const char *code);
/* Whether the checkpoint can be rewound to. If so, the thread is now committed to `cordon_rewind`. */
bool cordon_prepare_rewind(void);
/* The same for the read before the replies that redo.c has kept. A failure leaves the last reply's checkpoint as it is. */
bool cordon_prepare_rewind_to_read(void);
_Noreturn void cordon_rewind(enum resumption resumption);

/* ---- owner.c */

static inline bool is_owner(int descriptor) { return cordon_undo.owned && cordon_undo.owner == descriptor; }
static inline bool is_at_client(void) { return cordon_undo.checkpoint.kind == AT_READ || cordon_undo.checkpoint.kind == AT_REPLY; }
/* What follows a reply may be acknowledged work, so it may not run again once it has used what others can change. */
static inline void spoil_reply(void) { cordon_undo.checkpoint.is_spoiled |= cordon_undo.checkpoint.kind == AT_REPLY; }
/* Whether the running code is known to work for the owner, with no search. */
bool cordon_is_owner_certain(void);
/* Follows a read, and returns whether that deserves a checkpoint. Mostly its source has then become the owner. */
bool cordon_note_input(int descriptor, bool received, const struct frame *caller);
/* Comes before a write. */
void cordon_note_output(int descriptor);
/* Drops the client whose request is about to run on, if that is known. */
void cordon_drop_owner(void);
/* Follows a wait for the owner's input alone. `has_idled` means that the thread has slept, and none has come. */
void cordon_note_awaited(bool has_idled);
/* Notes that `frame` is about to wait for events. */
void cordon_undo_waiting(struct frame *frame);
/* Whether this frame's return is the end of an event handler. */
bool cordon_ends_handler(const struct frame *frame);
void cordon_end_handler(void);
/* Whether the event loop itself has run since the checkpoint, and so may have gone on to other work. */
bool cordon_has_returned_to_loop(void);
void cordon_save_ownership(void);
/* Ends the remedies under which a request has run on. */
void cordon_end_request(void);
/* The thread waits on this, or takes it as a lock. It may be fetching its next job. */
void cordon_note_wait(const void *queue);
void cordon_note_lock(const void *queue);

/* ---- back_ends.c */

struct descriptor;
/* The thread's next work comes from this descriptor, or from none if it is -1. */
void cordon_note_request(int descriptor);
/* Comes before a write to any descriptor. */
void cordon_note_message(int descriptor);
/* The program connects or writes to a back end. */
void cordon_note_question(struct descriptor *back_end);
/* The program answers or closes a client. */
void cordon_note_request_over(struct descriptor *client);
/* The thread answers its last input. If it has no clients, that may have been a job from a back end. */
void cordon_note_job_done(void);
/* Counts a failed read from a back end, and returns false if the program may be asking it again and again. */
bool cordon_may_fail_back_end(void);
/* Whether not even a search may fail one. */
bool cordon_is_out_of_failures(void);
/* Follows each such failure. */
void cordon_note_lost_answer(const struct descriptor *back_end);

/* ---- mappings.c */

bool cordon_has_shared_memory(void);
bool cordon_is_shared_memory(const char *address);
/* Makes every checkpoint useless if a fork that the runtime was not told of has shared a mapping. */
void cordon_notice_forks(void);

/* ---- sightings.c */

/* Another thread's change of the same kind does not depend on this thread's, so it is no sighting. */
enum change { ADDITION, STORE };
/* Comes before a change that a rewind would undo. It commits if there are too many. */
void cordon_show(const void *variable, enum change change);
/* Keeps other threads' changes of this kind from being undone. */
void cordon_sight(const void *variable, enum change change);
/* Compiled code calls this after it reads an atomic or volatile variable, and reads it again if the result is true. */
bool cordon_undo_loaded(const void *variable);
/* The same for a use that cannot be repeated. */
void cordon_undo_used(const void *variable);
/* Makes other threads wait until one of the next two calls, and returns whether they have seen nothing. */
bool cordon_freeze_shown(void);
void cordon_thaw_shown(void);
void cordon_forget_shown(bool is_undone);

/* ---- signals.c */

/* From now on, a write to a dropped connection only fails, even if SIGPIPE would end the process. */
void cordon_guard_broken_pipes(void);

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
/* Commits the answered work, so that only the last reply's checkpoint is left. */
void cordon_redo_forget_read(void);
/* A repeated run has waited too long for a lock. It returns only if the redo is over. */
void cordon_redo_stalled(void);
/* Whether this run will be undone, whatever it does. */
bool cordon_redo_is_unseen(void);
/* Finds the input that the fault needs, and drops its client. It returns only if it cannot search, or has done so. */
void cordon_try_blaming(const struct cordon_fault *fault);
/* The same for an input that took several reads, whose client would otherwise be dropped unheard. */
void cordon_try_clearing(const struct cordon_fault *fault);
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
/* Follows a checkpoint in the middle of the log. */
void cordon_rebase_locks(void);
/* Takes every lock that was used since the log began, until the second call. It fails if another thread has had one. */
bool cordon_keep_locks(void);
void cordon_release_kept_locks(void);

static inline uint64_t *origin_word(uint64_t origin) { return &cordon_undo.origins[origin / 64 % ORIGIN_WORDS]; }
static inline uint64_t origin_bit(uint64_t origin) { return (uint64_t)1 << origin % 64; }

#endif
