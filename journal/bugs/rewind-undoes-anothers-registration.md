# A rewind undoes a registration with epoll that another thread has used

Ids: undo-263, undo-264. Fixed.

**Found by** an independent test of containment, as a lead from reading.

**How it showed.** An attack asks to hear when a subscriber's connection is writable. Another thread asks the same, as it would for a message of its own. The rewind put back the older registration, so that event never came (undo-263).
Where several threads wait on one epoll descriptor, the rewind also went ahead after the attack's registration had woken another (undo-264).

**Cause.** A registration counted as private if its thread waited on that epoll descriptor itself.

**The fix.** A rewind leaves a registration that another thread has changed since. And a change commits if it could give another thread a new event: it adds a descriptor, an event or other data, while another thread waits on that epoll descriptor, or after threads have taken turns at it. [The first fix](registration-ends-worker.md) refused many more rewinds.

**The cost.** Such an attack runs on, or ends its worker. A wait in an unchecked library is not noticed. Nor is a second thread's first wait if it begins during the attack, or its change during the rewind's own two system calls.

**Tests.** The three scenes with a registration in `containment/sightings.c`.
