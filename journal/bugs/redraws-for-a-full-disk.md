# Members redraw without end for a host whose disk is full

Ids: core-281. Open.

An independent test of [the redraw](crowded-datacenter.md) found it. That fix caused it.

**How it showed.** Both hosts of one of four datacenters had full disks, so another datacenter had two of four seats. The whole committee changed hands eight times in 85 s, and stayed crowded. `cordon status` said "the members are about to draw again" throughout, and `cordon status --wait` exited with 1 after a minute, for a fleet that it called healthy. Before the redraw, the wait ended at once.

**Cause.** `Membership::on_present` and `find_crowded` count a host that answers `ready` and not `paused`. A host with no seat is never `paused` by its disk, but it does not accept a nomination. So each list looks as if it would help, and nothing remembers that it did not.

**Test.** [`redraws_for_a_full_disk.py`](../../testing/known-bugs/cases/network/redraws_for_a_full_disk.py).
