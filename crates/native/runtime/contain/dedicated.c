/* Stops a request that cannot be undone, in a process with one thread and one client.
 *
 * A worker is *dedicated* if it was forked for that client. All its work is then the client's, who is dropped with no search.
 * Ending a worker is safe only if the program keeps what it has acknowledged, and mends what is half done. Only its owner knows
 * that, and says so by `-fcordon-end-workers`. */
#include <pthread.h>
#include <sys/single_threaded.h>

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
    handles_termination = cordon_is_termination_due = false;
    cordon_serving.is_inherited = true;
}

__attribute__((constructor(101))) static void start_dedicated(void) { pthread_atfork(NULL, NULL, start_child); }

void cordon_note_termination_handler(bool is_function) { handles_termination = is_function; }

/* Returns null unless the process has one client, and has read from it. A helper that never did may share it with its parent. */
static const struct descriptor *only_client(void) {
    const struct descriptor *client = cordon_descriptor(cordon_serving.descriptor);
    if (!client || client->role != ROLE_CLIENT || client->connection != cordon_serving.connection || cordon_serving.is_inherited) return NULL;
    return __libc_single_threaded && owner()->verdict != CLEARED && cordon_company_of(client) != OTHER_CLIENTS ? client : NULL;
}

void cordon_try_ending_worker(const struct cordon_fault *fault) {
    if (ending != AT_ONCE || !only_client()) return;
    cordon_drop(cordon_serving.descriptor, cordon_serving.recorded_ns);
    cordon_end_worker(fault);
}

void cordon_stop_dedicated_worker(void) {
    const struct descriptor *client = first_own_connection ? only_client() : NULL;
    if (!client || client->connection >= first_own_connection) return;
    if (!client->dropped) cordon_drop(cordon_serving.descriptor, cordon_serving.recorded_ns);
    cordon_is_termination_due = ending == BY_SIGNAL && cordon_company_of(client) == ALONE;
}

/* A signal gives up the checkpoint, which an enlarged block may need again. So it waits for the next commit. */
void cordon_terminate_worker(void) {
    cordon_is_termination_due = false;
    if (handles_termination) (void)raise(SIGTERM);
}
