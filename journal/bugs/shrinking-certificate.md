# After a `Leave` or an `Update`, the next certificate dropped confirmed signatures

Ids: committee-10. Fixed.

**How it showed.** An operator removed a host while 400 signatures were confirmed and unordered. The next certificate lacked about a hundred of them.

**Cause.** Members gave up every candidate whenever the set of reporters changed, and forgot that its signature was durable. The simulator's checker excused this.

**Fix.** A member gives up only the candidates that have lost a report. Their signatures stay in its lists while they get fresh reports. After a restart it seals nothing
until every signature on its disk is durable again. The checker's excuse is gone.

**Test.** `a_certificate_includes_the_earlier_ones_after_a_host_has_left`, in `testing/sim/tests/scripts/backlogs.rs`.

**Cost.** A member that lacks such a candidate cannot seal until the fresh reports have been gathered, and nor can one that has restarted with it.
