/* Follows whose request a thread is running. That client is the *owner*, who is dropped and named if it faults. */
#define CHANGES_OWNER
#include <pthread.h>
#include <semaphore.h>

#include "../base/next.h"
#include "../record/descriptors.h"
#include "undo.h"

__thread struct owner cordon_owner;

static bool is_loop(const struct frame *frame) {
    for (unsigned index = 0; index < cordon_owner.loop_frame_count; index++)
        if (cordon_owner.loop_frames[index] == frame) return cordon_owner.loop_returns[index] == frame->return_address;
    return false;
}

/* A loop that has read for itself may call several functions for one request. */
bool cordon_ends_handler(const struct frame *frame) {
    return is_loop(frame->caller) && (cordon_owner.tie != IN_LOOP || is_loop(frame));
}

bool cordon_has_returned_to_loop(void) { return is_loop(cordon_undo.saved_frame.frame); }

void cordon_save_ownership(void) {
    cordon_undo_save(&cordon_owner, offsetof(struct owner, loop_frames));
}

void cordon_end_handler(void) {
    if (cordon_owner.is_handler_shared) cordon_save_ownership();
    cordon_owner.tie = UNTIED;
    cordon_owner.teardown = NO_TEARDOWN;
    cordon_owner.awaits_reply = cordon_owner.is_handler_shared = false;
}

void cordon_leave_handler(void) {
    const bool was_tied = cordon_owner.tie != UNTIED;
    cordon_end_handler();
    if (was_tied) cordon_owner.tie = LEFT_HANDLER;
}

void cordon_note_handler_top(uintptr_t watched) {
    if (has_owner() && cordon_owner.handler_top < watched) cordon_owner.handler_top = watched;
}

void cordon_disown(void) {
    if (has_owner()) cordon_owner.tie = UNTIED;
}

void cordon_resume_owner(enum tie tie, bool awaits_reply) {
    cordon_owner.tie = tie;
    cordon_owner.awaits_reply = awaits_reply;
}

void cordon_note_answer(int descriptor) {
    if (cordon_owner.descriptor == descriptor) cordon_owner.awaits_reply = false;
}

void cordon_note_closing(int descriptor) {
    cordon_note_answer(descriptor);
    if (cordon_owner.descriptor == descriptor) cordon_disown();
}

void cordon_note_any_wait(void) {
    cordon_check_new_work(false);
    cordon_note_locks_at_wait();
    cordon_owner.has_waited = true;
    cordon_serving.runs_on = false;
}

void cordon_note_replies(void) { cordon_owner.has_replied = true; }
void cordon_note_watcher(int watcher) { cordon_owner.watcher = watcher; }
void cordon_share_handler(bool is_shared) { cordon_owner.is_handler_shared = is_shared; }
void cordon_set_verdict(enum verdict verdict) { cordon_owner.verdict = verdict; }
void cordon_set_teardown(enum teardown teardown) { cordon_owner.teardown = teardown; }

/* A repeated run may pass the ends of other requests on its way to the one that had the fault. */
void cordon_end_request(void) {
    cordon_log.has_refused = false;
    cordon_owner.teardown = NO_TEARDOWN;
    if (cordon_log.enlargement.bytes || cordon_log.pauses) return;
    cordon_serving.runs_on = false;
    cordon_end_loans();
}

/* A child may go on with the request, or become a helper for every client. */
static __thread bool is_owner_inherited;

static void start_child(void) {
    cordon_log.has_refused = false;
    is_owner_inherited = true;
}

__attribute__((constructor(101))) static void start_owners(void) { pthread_atfork(NULL, NULL, start_child); }

/* The pass calls this before the thread changes stacks, or takes a message from a queue. */
void cordon_undo_next_job(void) {
    cordon_undo_commit();
    cordon_end_handler();
    cordon_end_request();
}

/* The pass calls this before `accept`. */
void cordon_undo_accept(void) {
    cordon_owner.accepts = true;
    cordon_undo_commit();
    cordon_end_request();
    cordon_disown();
    cordon_owner.is_handler_shared = false;
}

void cordon_undo_waiting(struct frame *frame) {
    cordon_end_handler();
    cordon_watch_return(NULL);
    cordon_note_request(-1);
    cordon_owner.has_replied = false;
    for (cordon_owner.loop_frame_count = 0; cordon_owner.loop_frame_count < LOOP_FRAMES_MAX; frame = frame->caller) {
        cordon_owner.loop_frames[cordon_owner.loop_frame_count] = frame;
        cordon_owner.loop_returns[cordon_owner.loop_frame_count++] = frame->return_address;
        if (!cordon_is_clone(frame->return_address)) break;
    }
}

/* A resumed copy calls this first. If a loop's quiet copy has called it, it carries on as that loop. */
__attribute__((preserve_most)) void cordon_undo_resumed(void) {
    struct frame *frame = THIS_FRAME->caller;
    if (!cordon_is_clone(frame->return_address) || !is_loop(frame->caller)) return;
    const unsigned index = cordon_owner.loop_frame_count < LOOP_FRAMES_MAX ? cordon_owner.loop_frame_count++ : LOOP_FRAMES_MAX - 1;
    cordon_owner.loop_frames[index] = frame;
    cordon_owner.loop_returns[index] = frame->return_address;
}

/* A thread that still had work for an answered client would not sleep. But a request may end with a silence, and a
 * handler may glance at its connection. */
void cordon_note_awaited(bool has_idled) {
    if (cordon_log.pauses) return;
    if (has_idled && !cordon_owner.awaits_reply) cordon_end_handler();
    cordon_owner.is_awaited |= has_idled || !cordon_owner.awaits_reply;
}

static bool is_queue(const void *queue) {
    for (unsigned index = 0; index < cordon_owner.queue_count && index < QUEUES_MAX; index++)
        if (cordon_owner.queues[index] == queue) return true;
    return false;
}

/* A busy worker finds its next job without waiting, but it still takes the queue's lock. If requests take that lock too,
 * it only casts doubt on whose work follows. */
void cordon_note_lock(const void *queue) {
    static __thread const void *lock_of_requests;
    if (!is_queue(queue) || cordon_log.pauses) return;
    if (has_owner() && cordon_owner.awaits_reply) lock_of_requests = queue;
    if (queue != lock_of_requests) cordon_end_handler();
    else if (has_owner()) cordon_owner.tie = IN_LOOP;
    cordon_end_request();
}

void cordon_note_wait(const void *queue) {
    cordon_check_new_work(false);
    if (cordon_log.pauses || (has_owner() && !is_owner_inherited && !is_queue(queue))) return;
    if (!is_queue(queue)) cordon_owner.queues[cordon_owner.queue_count++ % QUEUES_MAX] = queue;
    cordon_owner.has_replied = false;
    cordon_end_handler();
    cordon_end_request();
}

WRAPPER int sem_wait(sem_t *semaphore) {
    cordon_note_wait(semaphore);
    cordon_levels_leave();
    return cordon_note_taken(semaphore, NEXT(sem_wait)(semaphore));
}

WRAPPER int sem_timedwait(sem_t *semaphore, const struct timespec *until) {
    cordon_note_wait(semaphore);
    cordon_levels_leave();
    return cordon_note_taken(semaphore, NEXT(sem_timedwait)(semaphore, until));
}

/* A semaphore is a lock if the thread posts it again with no input in between. */
WRAPPER int sem_post(sem_t *semaphore) {
    for (unsigned index = 0; !has_owner() && index < QUEUES_MAX; index++)
        if (cordon_owner.queues[index] == semaphore) cordon_owner.queues[index] = NULL;
    cordon_note_given_back(semaphore);
    return NEXT(sem_post)(semaphore);
}

/* The pass calls this before the thread sleeps, as a worker may between its looks at a queue. */
void cordon_undo_sleep(void) {
    static const char any_sleep;
    cordon_undo_commit();
    if (!(has_owner() && cordon_owner.awaits_reply) && !cordon_owner.accepts) cordon_note_wait(&any_sleep);
}

/* A library may have closed the connection, and another thread may have given its number to a new client. */
static const struct descriptor *owner_entry(void) {
    const struct descriptor *entry = cordon_descriptor(cordon_owner.descriptor);
    return entry && entry->connection && entry->connection == cordon_owner.connection ? entry : NULL;
}

static bool answers_for_owner(const struct descriptor *source) {
    const struct descriptor *asker = cordon_owner.tie == IN_HANDLER ? owner_entry() : NULL;
    if (!asker || asker->role == ROLE_BACK_END) return false;
    return source->role == ROLE_BACK_END ||
           (asker->role == ROLE_CLIENT && source->role == ROLE_DATAGRAM && source->listener == CORDON_UNBOUND);
}

/* If the loop reads for itself, no return would show where other clients' work begins. */
static void follow_teardown(const struct descriptor *source, bool received, const struct frame *caller) {
    const bool has_ended = !received && source->finished && !cordon_log.valid && cordon_undo_wanted();
    const bool begins = has_ended && !is_loop(caller) && cordon_owner.tie != IN_LOOP;
    cordon_owner.teardown = begins ? TEARING_DOWN : NO_TEARDOWN;
    if (begins && !has_owner()) cordon_watch_return(caller);
}

bool cordon_note_input(int descriptor, bool received, const struct frame *caller) {
    cordon_poll();
    cordon_check_new_work(received);
    if (received) cordon_levels_wait();
    struct descriptor *source = cordon_descriptor(descriptor);
    if (!source) return false;
    if (received) cordon_note_request(descriptor), source->owes_answer = false;
    if (source->is_pipe) cordon_note_wait(source);
    follow_teardown(source, received, caller);
    if (answers_for_owner(source)) {
        cordon_owner.has_heard_back_end = true;
        return received && cordon_undo_wanted();
    }
    if (!is_owner(descriptor) && is_connection(source)) cordon_disown();
    if (!received || !cordon_undo_wanted()) return false;
    if (!is_live_client(descriptor) && source->role != ROLE_DATAGRAM && source->role != ROLE_BACK_END) return false;
    cordon_end_request();
    cordon_owner.is_handler_shared |= cordon_owner.awaits_reply && cordon_owner.descriptor != descriptor && is_live_client(cordon_owner.descriptor) && owner_entry();
    cordon_owner.awaits_reply = true;
    cordon_owner.has_replied = cordon_owner.has_heard_back_end = cordon_owner.is_awaited = cordon_owner.is_dropped = is_owner_inherited = false;
    cordon_owner.verdict = cordon_redo.clears_inputs ? CLEARED : UNJUDGED;
    cordon_owner.tie = is_loop(caller) ? IN_LOOP : IN_HANDLER;
    cordon_owner.handler_top = 0;
    cordon_owner.has_waited = false;
    cordon_owner.descriptor = descriptor;
    cordon_owner.connection = source->connection;
    cordon_owner.input_ns = cordon_serving.recorded_ns;
    return true;
}

void cordon_note_output(int descriptor) {
    cordon_note_message(descriptor);
    cordon_owner.has_replied |= has_role(descriptor, ROLE_CLIENT) || has_role(descriptor, ROLE_DATAGRAM);
    if (cordon_log.pauses) return;
    /* A worker may find its next job with no call that shows it. */
    if (has_role(descriptor, ROLE_CLIENT) || has_role(descriptor, ROLE_DATAGRAM)) cordon_serving.runs_on = false;
    if (cordon_owner.verdict == SUSPECTED && cordon_owner.descriptor != descriptor && has_role(descriptor, ROLE_CLIENT)) cordon_owner.verdict = CLEARED;
    if (cordon_owner.descriptor != descriptor) return;
    if (cordon_owner.awaits_reply) cordon_note_job_done();
    if (has_owner() && cordon_owner.verdict == SUSPECTED) {
        /* It had been answered before the fault, so this is the reply to the attack. */
        cordon_owner.verdict = UNJUDGED;
        cordon_drop_owner();
    } else if (cordon_owner.tie == LEFT_HANDLER && owner_entry()) {
        /* The loop has read in one function, and runs the requests in another. */
        cordon_save_ownership();
        cordon_owner.tie = IN_LOOP;
    }
}

void cordon_drop_owner(void) {
    if (cordon_owner.is_handler_shared) return (void)(cordon_serving.is_redone = true);
    if (!has_owner() || !owner_entry() || cordon_owner.verdict == CLEARED || cordon_owner.verdict == SUSPECTED) return;
    cordon_drop(cordon_owner.descriptor, cordon_owner.input_ns);
    cordon_serving.is_dropped = cordon_owner.is_dropped = true;
}

/* A program has the hook because it runs one client's work at another's time. */
bool cordon_is_owner_certain(void) {
    const struct undo *undo = &cordon_undo;
    return cordon_owner.tie == IN_HANDLER && !cordon_owner.is_handler_shared && !undo->attempt && cordon_owner.verdict == UNJUDGED;
}
