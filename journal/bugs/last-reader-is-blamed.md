# The client that was read last is dropped and named for another's attack

Ids: undo-5, undo-31, undo-52, undo-57, undo-61, undo-62, undo-74, undo-75, undo-76. Fixed.

**Found by** an independent test of containment, and an independent attack on the first fix.

**How it showed.** A later turn's attack dropped the loop's last reader, even with the hook. A worker thread dropped a subscriber whose job had ended 2 s before. The log named them.

**Cause.** Ownership lasted until a handler returned, and an attempt relied on any open checkpoint.

**The fix.** Where no return marks the end of a handler, or there is a hook, a run with the input withheld must show that the fault needs it. A stop is counted after that, so that only then is a client named. Whatever a thread waits on with no client, or one from before a fork, is its queue, and waiting there again ends the ownership. A sleep does so only after a reply, and a semaphore only if it is not used as a lock. An answered client is dropped for an attack that runs on only if the very next reply is to it. Fewer records have an address now: none for an attack that the hook recovers from.

**Test.** `containment/owners.c`.
