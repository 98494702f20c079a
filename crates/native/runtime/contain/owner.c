/* Follows whose request a thread is running. That client is the *owner*, who is dropped and named if it faults. */
#include <pthread.h>
#include <semaphore.h>

#include "../base/next.h"
#include "../record/descriptors.h"
#include "undo.h"

static bool is_loop(const struct frame *frame) {
    for (unsigned index = 0; index < cordon_undo.loop_frame_count; index++)
        if (cordon_undo.loop_frames[index] == frame) return cordon_undo.loop_returns[index] == frame->return_address;
    return false;
}

/* A loop that has read for itself may call several functions for one request. */
bool cordon_ends_handler(const struct frame *frame) {
    return is_loop(frame->caller) && (!cordon_undo.owned || !cordon_undo.owned_by_loop || is_loop(frame));
}

bool cordon_has_returned_to_loop(void) { return is_loop(cordon_undo.saved_frame.frame); }

void cordon_save_ownership(void) {
    cordon_undo_save(&cordon_undo.owned, (char *)cordon_undo.loop_frames - (char *)&cordon_undo.owned);
}

void cordon_end_handler(void) {
    if (cordon_undo.is_handler_shared) cordon_save_ownership();
    cordon_undo.owned = cordon_undo.owner_awaits_reply = cordon_undo.is_handler_shared = cordon_undo.has_left_handler = false;
}

/* A repeated run may pass the ends of other requests on its way to the one that had the fault. */
void cordon_end_request(void) {
    cordon_undo.has_refused = false;
    if (cordon_undo.enlargement.bytes || cordon_undo.pauses) return;
    cordon_serving.runs_on = false;
    cordon_end_loans();
}

/* A child may go on with the request, or become a helper for every client. */
static __thread bool is_owner_inherited;

static void start_child(void) {
    cordon_undo.has_refused = false;
    is_owner_inherited = true;
}

__attribute__((constructor(101))) static void start_owners(void) { pthread_atfork(NULL, NULL, start_child); }

/* The pass calls this before the thread changes stacks, or takes a message from a queue. */
void cordon_undo_next_job(void) {
    cordon_undo_commit();
    cordon_end_handler();
    cordon_end_request();
}

void cordon_undo_waiting(struct frame *frame) {
    struct undo *undo = &cordon_undo;
    cordon_end_handler();
    cordon_watch_return(NULL);
    cordon_note_request(-1);
    undo->has_replied = false;
    for (undo->loop_frame_count = 0; undo->loop_frame_count < LOOP_FRAMES_MAX; frame = frame->caller) {
        undo->loop_frames[undo->loop_frame_count] = frame;
        undo->loop_returns[undo->loop_frame_count++] = frame->return_address;
        if (!cordon_is_clone(frame->return_address)) break;
    }
}

/* A thread that still had work for an answered client would not sleep. But a request may end with a silence, and a
 * handler may glance at its connection. */
void cordon_note_awaited(bool has_idled) {
    struct undo *undo = &cordon_undo;
    if (undo->pauses) return;
    if (has_idled && !undo->owner_awaits_reply) cordon_end_handler();
    undo->has_awaited_owner |= has_idled || !undo->owner_awaits_reply;
}

static bool is_queue(const void *queue) {
    for (unsigned index = 0; index < cordon_undo.queue_count && index < QUEUES_MAX; index++)
        if (cordon_undo.queues[index] == queue) return true;
    return false;
}

/* A busy worker finds its next job without waiting, but it still takes the queue's lock. If requests take that lock too,
 * it only casts doubt on whose work follows. */
void cordon_note_lock(const void *queue) {
    static __thread const void *lock_of_requests;
    struct undo *undo = &cordon_undo;
    if (!is_queue(queue) || undo->pauses) return;
    if (undo->owned && undo->owner_awaits_reply) lock_of_requests = queue;
    queue == lock_of_requests ? (void)(undo->owned_by_loop = true) : cordon_end_handler();
    cordon_end_request();
}

void cordon_note_wait(const void *queue) {
    struct undo *undo = &cordon_undo;
    if (undo->pauses || (undo->owned && !is_owner_inherited && !is_queue(queue))) return;
    if (!is_queue(queue)) undo->queues[undo->queue_count++ % QUEUES_MAX] = queue;
    undo->has_replied = false;
    cordon_end_handler();
    cordon_end_request();
}

WRAPPER int sem_wait(sem_t *semaphore) {
    cordon_note_wait(semaphore);
    return NEXT(sem_wait)(semaphore);
}

WRAPPER int sem_timedwait(sem_t *semaphore, const struct timespec *until) {
    cordon_note_wait(semaphore);
    return NEXT(sem_timedwait)(semaphore, until);
}

/* A semaphore is a lock if the thread posts it again with no input in between. */
WRAPPER int sem_post(sem_t *semaphore) {
    for (unsigned index = 0; !cordon_undo.owned && index < QUEUES_MAX; index++)
        if (cordon_undo.queues[index] == semaphore) cordon_undo.queues[index] = NULL;
    return NEXT(sem_post)(semaphore);
}

/* The pass calls this before the thread sleeps, as a worker may between its looks at a queue. */
void cordon_undo_sleep(void) {
    static const char any_sleep;
    cordon_undo_commit();
    if (!(cordon_undo.owned && cordon_undo.owner_awaits_reply) && !cordon_undo.accepts) cordon_note_wait(&any_sleep);
}

/* A library may have closed the connection, and another thread may have given its number to a new client. */
static const struct descriptor *owner_entry(void) {
    const struct descriptor *entry = cordon_descriptor(cordon_undo.owner);
    return entry && entry->connection && entry->connection == cordon_undo.owner_connection ? entry : NULL;
}

static bool answers_for_owner(const struct descriptor *source) {
    const struct descriptor *owner = cordon_undo.owned && !cordon_undo.owned_by_loop ? owner_entry() : NULL;
    if (!owner || owner->role == ROLE_BACK_END) return false;
    return source->role == ROLE_BACK_END ||
           (owner->role == ROLE_CLIENT && source->role == ROLE_DATAGRAM && source->listener == CORDON_UNBOUND);
}

bool cordon_note_input(int descriptor, bool received, const struct frame *caller) {
    struct undo *undo = &cordon_undo;
    cordon_poll();
    struct descriptor *source = cordon_descriptor(descriptor);
    if (!source) return false;
    if (received) cordon_note_request(descriptor), source->owes_answer = false;
    if (source->is_pipe) cordon_note_wait(source);
    if (answers_for_owner(source)) {
        undo->has_heard_back_end = true;
        return received && cordon_undo_wanted();
    }
    if (!is_owner(descriptor) && is_connection(source)) undo->owned = false;
    if (!received || !cordon_undo_wanted()) return false;
    if (!is_live_client(descriptor) && source->role != ROLE_DATAGRAM && source->role != ROLE_BACK_END) return false;
    cordon_end_request();
    undo->is_handler_shared |= undo->owner_awaits_reply && undo->owner != descriptor && is_live_client(undo->owner) && owner_entry();
    undo->owned = undo->owner_awaits_reply = true;
    undo->has_replied = undo->has_heard_back_end = undo->has_awaited_owner = undo->is_owner_dropped = is_owner_inherited = false;
    undo->verdict = undo->redo.clears_inputs ? CLEARED : UNJUDGED;
    undo->owned_by_loop = is_loop(caller);
    undo->handler_top = 0;
    undo->has_waited = false;
    undo->owner = descriptor;
    undo->owner_connection = source->connection;
    undo->owner_input_ns = cordon_serving.recorded_ns;
    return true;
}

void cordon_note_output(int descriptor) {
    struct undo *undo = &cordon_undo;
    cordon_note_message(descriptor);
    undo->has_replied |= has_role(descriptor, ROLE_CLIENT) || has_role(descriptor, ROLE_DATAGRAM);
    if (undo->pauses) return;
    /* A worker may find its next job with no call that shows it. */
    if (has_role(descriptor, ROLE_CLIENT) || has_role(descriptor, ROLE_DATAGRAM)) cordon_serving.runs_on = false;
    if (undo->verdict == SUSPECTED && undo->owner != descriptor && has_role(descriptor, ROLE_CLIENT)) undo->verdict = CLEARED;
    if (undo->owner != descriptor) return;
    if (undo->owner_awaits_reply) cordon_note_job_done();
    if (undo->owned && undo->verdict == SUSPECTED) {
        /* It had been answered before the fault, so this is the reply to the attack. */
        undo->verdict = UNJUDGED;
        cordon_drop_owner();
    } else if (!undo->owned && undo->has_left_handler && owner_entry()) {
        /* The loop has read in one function, and runs the requests in another. */
        cordon_save_ownership();
        undo->owned = undo->owned_by_loop = true;
    }
}

void cordon_drop_owner(void) {
    struct undo *undo = &cordon_undo;
    if (undo->is_handler_shared) return (void)(cordon_serving.is_redone = true);
    if (!undo->owned || !owner_entry() || undo->verdict == CLEARED || undo->verdict == SUSPECTED) return;
    cordon_drop(undo->owner, undo->owner_input_ns);
    cordon_serving.is_dropped = undo->is_owner_dropped = true;
}

/* A program has the hook because it runs one client's work at another's time. */
bool cordon_is_owner_certain(void) {
    const struct undo *undo = &cordon_undo;
    return undo->owned && !undo->is_handler_shared && !undo->owned_by_loop && !undo->attempt && undo->verdict == UNJUDGED;
}
