# A registration that nobody has seen makes a null pointer end the worker

Ids: undo-300, undo-301, undo-302. Fixed.

**Found by** an independent test of [the fix for registrations that another thread has used](rewind-undoes-anothers-registration.md). All three are regressions of that fix.

**How it shows.** A request calls `epoll_ctl`, and then follows a signed null pointer. Three servers with other clients each ended within two attacks, where they used to outlive all 200.

- Two threads wait on one epoll descriptor, and the request only re-arms its own connection (undo-300).
- Each thread has its own epoll descriptor and 4,000 subscribers, and the request publishes to those of its thread (undo-301).
- `main` has waited once, before it started the only thread that waits from then on (undo-302).

**Cause.** Every change committed once two threads had ever waited on the epoll descriptor. And registrations shared 65,536 cells by a hash, so a change to one counted as a use of another.

**The fix.** Each descriptor notes which thread changed it last, and the rewind goes ahead but leaves another's change. On a shared epoll descriptor, only a change that could give a new event commits. A thread that has handed that descriptor over does not make it shared.

**Test.** `testing/known-bugs/run undo-300`.
