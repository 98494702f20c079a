/* What the files of live/ share. */
#ifndef CORDON_LIVE_H
#define CORDON_LIVE_H

#include "../judge/judge.h"

#pragma GCC visibility push(hidden)

/* If the spare descriptor is closed, opens that of the nearest ancestor which has a table there. */
void cordon_reopen_spare(void);
/* If the mailbox's descriptor is closed, opens the sidecar's file there. Only the sidecar's user may do so. */
void cordon_reopen_mailbox(const struct cordon_table *table);
/* The second makes a new table and mailbox, and waits for their sidecar to start. It does not try if the process has
 * been confined further since the first. A file that it has not made is negative. */
void cordon_note_confinement(void);
void cordon_start_sidecar(int files[2]);

#pragma GCC visibility pop
#endif
