/* Whose request a thread is running. Only owner.c changes this. */
#ifndef CORDON_OWNER_H
#define CORDON_OWNER_H

#include "../log/log.h"

enum { LOOP_FRAMES_MAX = 12, QUEUES_MAX = 4 };

/* How the running code is tied to the client that the thread last read from. In the last two, that client is the *owner*. */
enum tie {
    UNTIED,
    LEFT_HANDLER, /* Its handler has returned, but the event loop has not waited since. */
    IN_HANDLER,
    IN_LOOP, /* No return marks the end of its handler, as when the event loop read from it directly. */
};

/* What containment has found out about the owner. */
enum verdict { UNJUDGED, CLEARED, SUSPECTED };

/* A *teardown* is the rest of a handler that has read the end of a stream. */
enum teardown { NO_TEARDOWN, TEARING_DOWN, SKIPPING_STORES };

struct owner {
    enum tie tie;
    int descriptor;
    uint32_t connection;
    bool awaits_reply;
    /* The handler has read from another client too, and not answered it, so the work may be that one's. */
    bool is_handler_shared;
    bool has_heard_back_end;
    bool is_awaited;   /* The thread has since waited for its next request, so the work may be a timer's. */
    uint64_t input_ns; /* When the recorder took the input that a rewind would undo. */
    /* The outermost return that was watched for the owner before a later checkpoint. Its handler runs until then at least. */
    uintptr_t handler_top;
    bool has_waited; /* For any descriptor, since the owner's input. A library that does so may be an event loop. */

    /* No rewind undoes the rest. First come the frames that last waited for events. What they call is an event handler. */
    struct frame *loop_frames[LOOP_FRAMES_MAX];
    void *loop_returns[LOOP_FRAMES_MAX];
    unsigned loop_frame_count;
    enum verdict verdict;
    bool is_dropped;
    /* What the thread has waited on while it had no client, and so may get its work from. */
    const void *queues[QUEUES_MAX];
    unsigned queue_count;
    bool accepts; /* It accepts its own clients. */
    int watcher;  /* The epoll descriptor that it last waited on. */
    /* A reply has been sent since the last input or wait, so the work that follows may have been acknowledged. */
    bool has_replied;
    enum teardown teardown;
};

extern __thread struct owner cordon_owner;
static inline const struct owner *owner(void) { return &cordon_owner; }
#ifndef CHANGES_OWNER
#pragma GCC poison cordon_owner
#endif

static inline bool has_owner(void) { return owner()->tie >= IN_HANDLER; }
static inline bool is_owner(int descriptor) { return has_owner() && owner()->descriptor == descriptor; }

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
/* The same, if the handler returns to the event loop. */
void cordon_leave_handler(void);
void cordon_note_handler_top(uintptr_t watched);
/* Whether the event loop itself has run since the checkpoint, and so may have gone on to other work. */
bool cordon_has_returned_to_loop(void);
void cordon_save_ownership(void);
/* Ends the remedies under which a request has run on. */
void cordon_end_request(void);
/* The thread waits on this, or takes it as a lock. It may be fetching its next job. */
void cordon_note_wait(const void *queue);
void cordon_note_lock(const void *queue);
/* Comes with every wait for descriptors, even a library's, and before each wait on an epoll descriptor. */
void cordon_note_any_wait(void);
void cordon_note_watcher(int watcher);
/* The thread writes to this descriptor, or has closed it. */
void cordon_note_answer(int descriptor);
void cordon_note_closing(int descriptor);
/* It answers clients that it does not name. */
void cordon_note_replies(void);
/* Follows a checkpoint, and each rewind to it. */
void cordon_resume_owner(enum tie tie, bool awaits_reply);
void cordon_disown(void);
void cordon_share_handler(bool is_shared);
void cordon_set_verdict(enum verdict verdict);
void cordon_set_teardown(enum teardown teardown);

#endif
