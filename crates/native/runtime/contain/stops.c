/* Counts the stopped attacks. A stopped request may run on or run again, and trip more faults. It counts as one attack,
 * under its first. */
#include "../judge/judge.h"

static __thread struct cordon_fault first_stopped;
static __thread bool is_counted, is_contained;
/* A stop is counted once it is contained. Only then is it known whether the request was blocked or runs on, and a search
 * may have found out who sent it. */
static __thread bool is_count_due, has_client;
static __thread enum cordon_outcome due_outcome;
static __thread struct sockaddr_storage client;

static void count_stop(void) {
    if (is_count_due) cordon_count(&first_stopped, due_outcome, has_client ? &client : NULL);
    is_count_due = false;
}

void cordon_note_stop(const struct cordon_fault *fault, enum cordon_decision decision) {
    is_counted = cordon_continues_attack(fault);
    if (is_counted) return;
    count_stop();
    first_stopped = *fault;
    is_contained = false;
    is_count_due = true;
    due_outcome = decision == CORDON_STOP ? CORDON_BLOCKED : CORDON_STOPPED_BY_DETECTOR;
    client = (struct sockaddr_storage){0};
    has_client = cordon_current_client(&client);
}

void cordon_note_containment(const struct cordon_fault *fault, enum cordon_containment how) {
    if (is_count_due && !has_client) has_client = cordon_current_client(&client);
    if (is_counted && is_contained && how != CORDON_WORKER_ENDED) return;
    is_contained = true;
    /* The agent calls a stop blocked unless it has already heard that the request runs on. */
    if (how != CORDON_RAN_ON) count_stop();
    cordon_count(is_counted ? &first_stopped : fault, (enum cordon_outcome)how, NULL);
    count_stop();
}
