# A batch mishandles a departure, and a signal's handler

Ids: undo-20, cc-40. Fixed.

**Found by** independent tests of containment and of the compiler.

**How it showed.** A client that left in an attack's turn made it end the worker. A signal's handler read a request a second time.

**Cause.** The end of a stream committed. A handler ran while peeked bytes were still queued.

**The fix.** A batch returns the end of a stream itself, and is settled before any handler runs. Signals are blocked while it changes, which costs two system calls for each of its reads.

**Test.** One scene each in `containment/owners.c` and `commits.c`.
