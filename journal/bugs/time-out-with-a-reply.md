# A time-out with a reply hides a fault at the end of the stream

Ids: verdict-302. Fixed.

**Found by** an independent review of [the fix for `SO_RCVTIMEO`](connection-errors-not-replayed.md), which caused it.

**How it showed.** A server reads to the end of the stream, and sends an error to a client that is silent for a second. A raw exploit was clean. Commit 53bc130f found its fault.

**Cause.** [A client that closes at once](short-time-out-hides-a-fault.md) was tried only if the server had hung up with no reply.

**Fix.** The replay library notes that a read has timed out, in a spare byte of the memory that it shares with its supervisor. That client is then tried whether or not the server replied.

**Test.** `sandbox/time_out_with_a_reply.py` in `testing/known-bugs/cases`.
