# An answered request runs again on data that others have changed

Ids: undo-1, undo-2, undo-53, undo-55. Fixed.

**Found by** an independent test of containment, and an independent attack on the first fix.

**How it showed.** A client sent `DEL` and an attack in one packet. Another then set that key, and lost it. With a mapped file and a reply that held the time, the worker ended with 100 acknowledged deposits undone. Relaxed additions and volatile rings were repeated under other threads' eyes.

**Cause.** The search by prefix compared only replies. It forgot locks under which nothing was stored, and knew nothing of shared memory, files or atomic variables.

**The fix.** By [the rule for commits](../decisions/when-work-commits.md), answered work runs again only if none of those can have changed, and clocks repeat their readings. Otherwise the attack runs on, or its last reply fails. A server that ignores a failed reply may then be ended where it used to live.

**Test.** `containment/differential.rs`. Also the scenes `an_answered_request_…`, in `containment/commits.c`.
