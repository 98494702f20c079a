# A rewind keeps a registration if another thread has used a second epoll descriptor

Ids: undo-340. Open.

**Found by** an independent test of [the fix for unseen registrations](registration-ends-worker.md), which caused it. Release 0.2.0 and commit 53bc130f pass.

**How it shows.** A request pauses another client with `EPOLL_CTL_MOD`, and then trips a signed fault. In between, a writer thread adds that client to an epoll descriptor of its own. The attack is rewound, but the pause stays, so that client's next request is never read. The case forces this order, and it was not tried under load.

**Cause.** `restore_watch` in `contain/logged_calls.c` leaves a registration that another thread has changed since, because that change replaces it wholly. But the wrapper of `epoll_ctl` notes a change to any epoll descriptor, and one to another descriptor replaces nothing.

**Test.** `testing/known-bugs/run undo-340` is an expected failure.
