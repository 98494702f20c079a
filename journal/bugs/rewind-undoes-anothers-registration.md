# A rewind undoes a registration with epoll that another thread has used

Ids: undo-263, undo-264. Fixed.

**Found by** an independent test of containment, as a lead from reading.

**How it showed.** An attack asks to hear when a subscriber's connection is writable. Another thread asks the same, as it would for a message of its own. The rewind put back the older registration, so that event never came (undo-263).
Where several threads wait on one epoll descriptor, the rewind also went ahead after the attack's registration had woken another (undo-264).

**Cause.** A registration counted as private if its thread waited on that epoll descriptor itself.

**The fix.** Every `epoll_ctl` now counts as a use of the registration, [as of an atomic variable](unlocked-store-is-undone.md), and no rewind follows another thread's use. On an epoll descriptor that several threads have waited on, a change commits.

**The cost.** Such an attack runs on, or ends its worker. A wait in an unchecked library is not noticed, and nor is a change that stalls in its system call for the whole of the attack and its rewind.

**Tests.** The three scenes with a registration in `containment/sightings.c`.
