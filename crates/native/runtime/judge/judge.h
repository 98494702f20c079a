/* The table of signatures, and the mailbox. */
#ifndef CORDON_JUDGE_H
#define CORDON_JUDGE_H

#include "../base/kernel.h"
#include "cordon_runtime.h"
#include "cordon_shared.h"

#pragma GCC visibility push(hidden)

/* Both are null unless `cordon run` started the program. */
extern const struct cordon_table *cordon_table;
extern struct cordon_mailbox *cordon_mailbox;
/* The process could not get the sidecar's mailbox, and so can report nothing. */
extern bool cordon_has_private_mailbox;
bool cordon_is_detector(const struct cordon_rules *rules);

/* Wakes the sidecar. */
void cordon_ring(void);
/* Counts an outcome of the fault, for the agent's log and metrics. `client` is null unless a stopped request's is certain. */
void cordon_count(const struct cordon_fault *fault, enum cordon_outcome outcome, const struct sockaddr_storage *client);
/* Hands the fault and the recent input to the sidecar, unless that was done a moment ago. */
void cordon_report(const struct cordon_fault *fault);
/* Waits until the table is past `generation`. Returns false if the fault's one hold is over. */
bool cordon_hold(const struct cordon_fault *fault, uint64_t generation);
/* Reports a fault of a recorded test run, and waits a moment. Returns false if the recorder has gone. */
bool cordon_await_recorder(const struct cordon_fault *fault);
/* Tells the sidecar that this process belongs to the server. */
void cordon_announce_process(void);

#pragma GCC visibility pop

static inline bool same_name(const struct cordon_fault *a, const struct cordon_fault *b) {
    return a->kind == b->kind && a->site == b->site && a->object == b->object;
}

#endif
