/* Decides how a stopped fault is contained. */
#include <signal.h>
#include <unistd.h>

#include "cordon_runtime.h"
#include "cordon_undo.h"
#include "descriptors.h"

/* The exit status of a worker that containment ends. */
enum { WORKER_ENDED_STATUS = 86 };

void cordon_contain_enable(bool enabled) { __atomic_store_n(&cordon_contain_enabled, enabled, __ATOMIC_RELAXED); }

void cordon_contain(const struct cordon_fault *fault, bool intact) {
    cordon_live_contained(fault, intact ? CORDON_QUARANTINED : CORDON_WORKER_ENDED);
    if (!intact) _exit(WORKER_ENDED_STATUS);
}

/* No checkpoint is taken yet, so the log never opens. */
__thread struct cordon_undo_log cordon_undo_log;
void cordon_undo_arming(bool complete) { (void)complete; }
void cordon_undo_save(const void *address, size_t size) { (void)address, (void)size; }
void cordon_undo_at_rewind(void (*action)(void *), void *argument) { (void)action, (void)argument; }
bool cordon_undo_at_commit(void (*action)(void *), void *argument, size_t bytes) {
    (void)action, (void)argument, (void)bytes;
    return false;
}
bool cordon_undo_refuses(uint64_t origin) {
    (void)origin;
    return false;
}
void cordon_attempt(void (*work)(void *), bool (*recover)(void *, bool undone), void *argument) {
    (void)recover;
    work(argument);
}
