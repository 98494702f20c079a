/* The only calls that a floor of the runtime may make to a higher one. Each tells of an event, or asks a question, that
 * begins low down. Add none if the state that it needs could move down instead. */
#ifndef CORDON_UPCALLS_H
#define CORDON_UPCALLS_H

#include "cordon_formats.h"

/* Input may have come, so live/ takes up any new table first. */
void cordon_poll(void);

/* A check has found a fault, which contain/ has judged, and contains if it must stop. It returns only if the access is to go
 * ahead, and then says whether the fault was stopped and has been made harmless. `intact` says that the access lies inside a
 * freed block that is still in quarantine, and that it would neither pass on that block's bytes nor read a stand-in's. Or it
 * is a second free or release, which will be skipped. */
bool cordon_on_fault(const struct cordon_fault *fault, bool intact);

/* Whether the program has a handler of its own for this signal, which contain/ has enclosed. */
bool cordon_has_crash_handler(int number);

/* The checks have been armed or are about to be disarmed. `complete` says whether every function enters a clone that logs. */
void cordon_undo_arming(bool complete);

/* The log is about to be committed, so contain/ gives up the checkpoint. A search may rewind instead. */
void cordon_undo_committing(void);

#endif
