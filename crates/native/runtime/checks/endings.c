/* Failed assertions. Only code that was compiled with `-fcordon-aborts` makes these calls. */
#include <errno.h>

#include "checks.h"

/* An abort is a fault of the input only if nothing else has gone wrong. A database aborts after a failed write, to save
 * its data, and that must be neither signed nor undone. */

static bool checks_aborts;
/* A program's own function for failed assertions has one `abort` for all of them. So the name is that of the first call
 * since the last input that was not to return. */
static __thread const struct cordon_site *giving_up;
static __thread bool follows_failure;

/* A unit's constructor calls this. */
void cordon_unit_checks_aborts(void) { checks_aborts = true; }

/* A call that succeeds may leave anything in `errno`. So after input, it says whether a call has failed since. */
void cordon_check_new_work(bool has_input) {
    if (!checks_aborts || !cordon_is_armed()) return;
    giving_up = NULL;
    if (has_input) errno = 0;
}

/* The last says only that a number in the input was too large. */
static bool has_failed(void) { return errno && errno != EAGAIN && errno != EINTR && errno != ERANGE; }

void cordon_check_giving_up(const struct cordon_site *site) {
    if (!giving_up) giving_up = site, follows_failure = false;
    follows_failure |= has_failed();
}

void cordon_check_abort(const struct cordon_site *site) {
    cordon_check_giving_up(site);
    const uint64_t key = named_site(giving_up)->key;
    giving_up = NULL;
    if (!follows_failure) cordon_raise((struct cordon_fault){.kind = CORDON_ABORT, .site = key}, false);
}

void cordon_forget_calls(void) {
    giving_up = NULL;
    cordon_forget_library_call();
}
