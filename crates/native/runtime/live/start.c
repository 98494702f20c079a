/* Starts the runtime, and notices that the agent has new signatures. */
#include <errno.h>
#include <unistd.h>

#include "../checks/checks.h"

__attribute__((aligned(PAGE_BYTES))) volatile uint64_t cordon_generation_page[512];
static volatile uint64_t generation_seen;

/* Other threads wait here, so that none handles input under the old signatures. */
static __attribute__((noinline, cold)) void refresh(void) {
    if (cordon_is_arming) return;
    const uint64_t signals = hold_signals();
    cordon_is_arming = true;
    int saved_errno = errno;
    lock(&cordon_refresh_lock);
    if (cordon_generation_page[0] != generation_seen) generation_seen = cordon_live_refresh();
    unlock(&cordon_refresh_lock);
    errno = saved_errno;
    cordon_is_arming = false;
    release_signals(signals);
}

void cordon_poll(void) {
    if (UNLIKELY(cordon_generation_page[0] != generation_seen)) refresh();
}

static void start(int argument_count, char **arguments, char **environment) {
    (void)argument_count;
    (void)arguments;
    /* The C library has not yet set this, and a new sidecar needs it. */
    if (!environ) environ = environment;
    cordon_checks_start();
    cordon_live_start();
}

/* This runs before the constructors of the program and of all its libraries. */
__attribute__((section(".preinit_array"), used)) static void (*const run_first)(int, char **, char **) = start;
