/* Stops a request that cannot be undone, in a process with one thread and one client.
 *
 * A worker is *dedicated* if it was forked for that client. All its work is then the client's, who is dropped with no search.
 * Ending a worker is safe only if the program keeps what it has acknowledged, and mends what is half done. Only its owner knows
 * that, and says so by `-fcordon-end-workers`. */
#include <pthread.h>
#include <sys/single_threaded.h>

#include "../judge/judge.h"
#include "../record/descriptors.h"
#include "undo.h"

/* Connections with lower numbers are inherited. It is 0 in a process that is no child. */
static uint32_t first_own_connection;
/* A handler that is inherited may be the master's, which would end the whole service. */
static bool handles_termination;
static enum { NEVER, BY_SIGNAL, AT_ONCE } ending;
bool cordon_is_termination_due;

/* A unit's constructor calls one of these. */
void cordon_unit_ends_workers(void) { ending = BY_SIGNAL; }
void cordon_unit_ends_workers_now(void) { ending = AT_ONCE; }

static void start_child(void) {
    first_own_connection = cordon_new_connection_number();
    handles_termination = cordon_is_termination_due = cordon_serving.has_read_client = false;
}

__attribute__((constructor(101))) static void start_dedicated(void) { pthread_atfork(NULL, NULL, start_child); }

void cordon_note_termination_handler(bool is_function) { handles_termination = is_function; }

/* Returns -1 unless the process has one client. A helper that has read from none may share it with its parent. */
static int only_client(bool *has_listener) {
    const bool may_have_one = __libc_single_threaded && cordon_serving.has_read_client && owner()->verdict != CLEARED;
    return may_have_one ? cordon_only_client(has_listener) : -1;
}

void cordon_try_ending_worker(const struct cordon_fault *fault) {
    bool has_listener;
    const int client = ending == AT_ONCE ? only_client(&has_listener) : -1;
    if (client < 0) return;
    cordon_drop(client, cordon_serving.recorded_ns);
    /* A master may pause a whole pool whose worker fails, as Postfix's does for a minute. Such a worker takes many jobs, so its
     * status speaks for none. Any other's may tell its parent that the job is done, or a supervisor not to restart it. */
    const bool is_child = first_own_connection || (cordon_mailbox && cordon_mailbox->starter != (uint32_t)getpid());
    const bool is_dedicated = cordon_descriptor(client)->connection < first_own_connection;
    cordon_end_worker_with(fault, is_child && has_listener && !is_dedicated);
}

void cordon_stop_dedicated_worker(void) {
    bool has_listener;
    const int client = first_own_connection ? only_client(&has_listener) : -1;
    if (client < 0 || cordon_descriptor(client)->connection >= first_own_connection) return;
    if (!cordon_descriptor(client)->dropped) cordon_drop(client, cordon_serving.recorded_ns);
    cordon_is_termination_due = ending == BY_SIGNAL && !has_listener;
}

/* A signal gives up the checkpoint, which an enlarged block may need again. So it waits for the next commit. */
void cordon_terminate_worker(void) {
    cordon_is_termination_due = false;
    if (handles_termination) (void)raise(SIGTERM);
}
