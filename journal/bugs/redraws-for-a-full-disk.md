# Members redrew without end for a host whose disk was full

Ids: core-281. Fixed.

An independent test of [the redraw](crowded-datacenter.md) found it. That fix caused it.

**How it showed.** Both hosts of one of four datacenters had full disks, so another datacenter had two of four seats. The whole committee changed hands eight times in 85 s, and stayed crowded. `cordon status` said "the members are about to draw again" throughout, and `cordon status --wait` exited with 1 after a minute, for a fleet that it called healthy. Before the redraw, the wait ended at once.

**Cause.** `Membership::on_present` and `find_crowded` count a host that answers `ready` and not `paused`. A host with no seat is never `paused` by its disk, but it does not accept a nomination. So each list looks as if it would help, and nothing remembers that it did not.

**Fix.** The members' call has a nonce of its own, and a host answers it only if it is fit to be a nominee. The status leaves out hosts that say that a disk is failing, or that lack a module.

**The bound.** A host that answers and then does not accept, because it lies, still draws redraws. Their gap doubles to over five times `replace_after`, and they bring no new list.

**Tests.** The simulator's `members_do_not_redraw_for_hosts_whose_disks_are_full`, and [`redraws_for_a_full_disk.py`](../../testing/known-bugs/cases/network/redraws_for_a_full_disk.py).
