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

#include "../base/registers.h"
#include "../log/log.h"
#include "cordon_runtime.h"
#include "owner.h"

enum {
    /* Each read of a batch peeks at its client's earlier bytes again, and a repeated run may spin on one that fails. */
    READS_MAX = 4096,
    LOCKS_MAX = 16,
    FRESH_STREAMS_MAX = 4,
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

enum lock_kind { MUTEX, READ_LOCK, WRITE_LOCK };

struct holdings {
    int count;
    /* The first few of the locks that the program holds. */
    unsigned listed;
    const void *locks[LOCKS_MAX];
};

struct saved_frame {
    const char *low;
    const struct frame *frame;
    struct extent entries;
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
extern __thread struct redo cordon_redo;

/* The checkpoint, and what the work has done since that a rewind must allow for. */
struct undo {
    struct checkpoint checkpoint;
    struct checkpoint read_checkpoint; /* The one at the start of the log, if `cordon_redo.replied`. */
    /* No input has been consumed since the checkpoint, so what followed it can run again. */
    bool repeatable;
    bool has_looked_outside; /* The work has used something that others may change unnoticed, such as a file. */
    size_t atomic_count;
    /* The outermost saved frame. A rewind takes this back through the earlier ones that have noted variables. */
    struct saved_frame saved_frame;
    /* The stack below this address has been filled since the checkpoint. */
    const char *fresh_stack_end;
    struct {
        const char *start;
        const char *cursor; /* The log's position when it was made. */
    } fresh_streams[FRESH_STREAMS_MAX];
    unsigned fresh_stream_count;
    struct attempt *attempt;
    sigset_t signal_mask;
    /* While a crash is judged in its signal's handler, the mask of the code that crashed. */
    const sigset_t *crash_mask;
};
extern __thread struct undo cordon_undo;

static inline bool is_at_client(void) { return cordon_undo.checkpoint.kind == AT_READ || cordon_undo.checkpoint.kind == AT_REPLY; }
/* What follows a reply may be acknowledged work, so it may not run again once it has used what others can change. */
static inline void spoil_reply(void) { cordon_undo.checkpoint.is_spoiled |= cordon_undo.checkpoint.kind == AT_REPLY; }

/* ---- entries.c */

/* Finds an action among the latest few, or returns null. */
struct action *cordon_undo_find(void (*run)(void *), const void *argument);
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
/* Whether the checkpoint can be rewound to. If so, the thread is now committed to `cordon_rewind`. */
bool cordon_prepare_rewind(void);
/* The same for the read before the replies that redo.c has kept. A failure leaves the last reply's checkpoint as it is. */
bool cordon_prepare_rewind_to_read(void);
_Noreturn void cordon_rewind(enum resumption resumption);

/* ---- clients.c */

/* Cuts a connection. The program still owns the descriptor, and its reads fail from now on. The input that was
 * recorded at `input_ns` or later is forgotten, or for a datagram socket only that one datagram. */
void cordon_drop(int number, uint64_t input_ns);
/* Reports a rewind, with this descriptor's peer as the attacker. */
void cordon_accuse(const struct cordon_fault *fault, int number);
/* Whether this is a connection that was cut lately, under any of its numbers. */
bool cordon_was_cut(int number);
/* Whether this thread's last input has been stopped already. */
bool cordon_is_serving_dropped(void);
/* Whether this thread's last datagram came from this address. */
bool cordon_is_sender(const void *address, socklen_t bytes);

/* ---- dedicated.c */

/* Comes when a request cannot be undone. It returns unless the process may be ended for that. */
void cordon_try_ending_worker(const struct cordon_fault *fault);
/* Comes when a request is about to run on. If it sets the flag, the next commit must make the second call. */
void cordon_stop_dedicated_worker(void);
extern bool cordon_is_termination_due;
void cordon_terminate_worker(void);
/* The program has just chosen what SIGTERM does. */
void cordon_note_termination_handler(bool is_function);

/* ---- held_locks.c */

bool cordon_may_owe_unlock(void);
void cordon_note_locks_at_wait(void);
/* These are for semaphores and spin locks. The first returns `result`, which is that of the call that tried to take one. */
int cordon_note_taken(const volatile void *lock, int result);
void cordon_note_given_back(const volatile void *lock);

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

/* ---- teardown.c */

/* Comes first for every fault, and returns true for a store that follows a skipped one, and need not be judged. */
bool cordon_is_skipped(const struct cordon_fault *fault);
/* Returns whether that fault is a store that can be skipped. */
bool cordon_start_skipping(void);
/* Takes the context of a SIGSEGV, and returns true if it has moved that past such a store. */
bool cordon_skip_store(void *context);

/* ---- logged_files.c */

/* Commits, unless the stream is the server's own log. Null means standard output. */
void cordon_undo_print(FILE *stream);

/* ---- contain.c */

_Noreturn void cordon_end_worker(const struct cordon_fault *fault);
/* One that `retires` has the status 0. */
_Noreturn void cordon_end_worker_with(const struct cordon_fault *fault, bool retires);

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

/* The locks that the program holds. A rewind puts them back with the second. */
const struct holdings *cordon_holdings(void);
void cordon_restore_holdings(const struct holdings *earlier);
void cordon_copy_holdings(struct holdings *to, const struct holdings *from);
/* Comes when a log begins. */
void cordon_forget_locks(void);
/* Whether a lock that was used since then is no longer listed. */
bool cordon_has_forgotten_lock(void);
/* Whether other threads may be waiting for the commit. */
bool cordon_holds_up_others(void);
/* Takes back the locks that the thread has released since the checkpoint. It fails if another thread has had
 * one of them, and so may have seen what a rewind would undo. */
bool cordon_retake_locks(void);
/* Notes that a fault has been stopped, or a signature has arrived. For a while, threads then wait for each other's commits. */
void cordon_expect_faults(void);
void cordon_withdraw_claims(void);
/* The same, at little cost if there are none. */
void cordon_withdraw_any_claims(void);
/* Follows a checkpoint in the middle of the log. */
void cordon_rebase_locks(void);
/* Takes every lock that was used since the log began, until the second call. It fails if another thread has had one. */
bool cordon_keep_locks(void);
void cordon_release_kept_locks(void);

#endif
