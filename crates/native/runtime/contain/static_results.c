/* Some functions of the C library return their own storage, which a program may keep as its state. A wrapper learns where
 * that is, even while the program is dormant, so that it can be logged before the next call. */
#include <arpa/inet.h>
#include <string.h>
#include <time.h>

#include "../base/next.h"
#include "undo.h"

static struct tm *date;
static char *date_text;
static __thread char *address_text;

WRAPPER struct tm *gmtime(const time_t *seconds) {
    struct tm *result = NEXT(gmtime)(seconds);
    return result ? date = result : NULL;
}

WRAPPER struct tm *localtime(const time_t *seconds) {
    struct tm *result = NEXT(localtime)(seconds);
    return result ? date = result : NULL;
}

WRAPPER char *asctime(const struct tm *given) {
    char *result = NEXT(asctime)(given); /* NOLINT: the program has asked for it. */
    return result ? date_text = result : NULL;
}

WRAPPER char *ctime(const time_t *seconds) {
    char *result = NEXT(ctime)(seconds);
    return result ? date_text = result : NULL;
}

WRAPPER char *inet_ntoa(struct in_addr address) { return address_text = NEXT(inet_ntoa)(address); }

/* ---- The pass calls these first. */

void cordon_undo_static_date(void) { cordon_undo_save(date, sizeof *date); }

void cordon_undo_static_date_text(void) {
    cordon_undo_static_date();
    if (date_text) cordon_undo_save(date_text, strlen(date_text) + 1);
}

void cordon_undo_static_address(void) { cordon_undo_save(address_text, INET_ADDRSTRLEN); }
