/* Stops a request that cannot be undone, in a *dedicated* worker: a process that was forked for one client, and can get no other.
 *
 * All its work is that client's, so the client is dropped with no search. And the worker can be asked to end, as an operator
 * would ask it. That is safe only if the program's own handler gives up the request in order, and keeps what it has acknowledged.
 * Only its owner knows that, and says so by `-fcordon-end-workers`. */
#include <pthread.h>
#include <sys/single_threaded.h>

#include "../record/descriptors.h"
#include "undo.h"

/* Connections with lower numbers are inherited. It is 0 in a process that is no child. */
static uint32_t first_own_connection;
/* A handler that is inherited may be the master's, which would end the whole service. */
static bool handles_termination;
static bool ends_workers;
bool cordon_is_termination_due;

/* A unit's constructor calls this. */
void cordon_unit_ends_workers(void) { ends_workers = true; }

static void start_child(void) {
    first_own_connection = cordon_new_connection_number();
    handles_termination = cordon_is_termination_due = false;
}

__attribute__((constructor(101))) static void start_dedicated(void) { pthread_atfork(NULL, NULL, start_child); }

void cordon_note_termination_handler(bool is_function) { handles_termination = is_function; }

void cordon_stop_dedicated_worker(void) {
    if (!ends_workers) return;
    const int number = cordon_serving.descriptor;
    const struct descriptor *client = cordon_descriptor(number);
    if (!has_role(number, ROLE_CLIENT) || client->connection != cordon_serving.connection || client->connection >= first_own_connection) return;
    if (!__libc_single_threaded || owner()->verdict == CLEARED || !cordon_is_only_client(client)) return;
    if (!client->dropped) cordon_drop(number, cordon_serving.recorded_ns);
    cordon_is_termination_due = true;
}

/* A signal gives up the checkpoint, which an enlarged block may need again. So it waits for the next commit. */
void cordon_terminate_worker(void) {
    cordon_is_termination_due = false;
    if (handles_termination) (void)raise(SIGTERM);
}
