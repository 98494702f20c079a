# A rewind keeps a registration if another thread has used a second epoll descriptor

Ids: undo-340. Fixed.

**Found by** an independent test of [the fix for unseen registrations](registration-ends-worker.md), which caused it. Release 0.2.0 and commit 53bc130f pass.

**How it showed.** A request pauses another client with `EPOLL_CTL_MOD`, and then trips a signed fault. In between, a writer thread adds that client to an epoll descriptor of its own. The attack is rewound, but the pause stays, so that client's next request is never read. The case forces this order, and it was not tried under load.

**Cause.** `restore_watch` in `contain/logged_calls.c` leaves a registration that another thread has changed since, because that change replaces it wholly. But the wrapper of `epoll_ctl` notes a change to any epoll descriptor, and one to another descriptor replaces nothing.

**The fix.** Each descriptor notes who changed it last in each of its two latest sets. Comparing only the latest set would have let a change to the second hide one to the first. A call that fails is no longer taken back either: a refused `EPOLL_CTL_ADD` could make the rewind delete the registration that had refused it.

**The cost.** All epoll descriptors that have been duplicated count as one set. If other threads change a client in the attack's set and then in two more, all during the attack, the rewind replaces the first of those changes.

**Tests.** `testing/known-bugs/run undo-340`, and five scenes in `containment/sightings.c`.
