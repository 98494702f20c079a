# In a small fleet, only the members kept some evidence

Ids: core-361. Fixed.

It was found while looking for the cause of [core-360](wait-ignores-ordinary-hosts.md).

**How it showed.** Every member lost its disk at once, long after the last detection, and the audit found no evidence for 5 of 320 entries. With the fix it found all. The threat model allows that only for the last few seconds.

**Cause.** A signature's six replicas are drawn from all founders, members included, and one may be drawn twice. With eight hosts and four seats, all six are members for one signature in 64. Founders that have left are succeeded by archivists, who are members too until a rotation.

**Fix.** If fewer than two replicas are outside the committee that ordered a signature, spare ones make up the two. They are chosen by rendezvous hashing among all enrolled hosts, so a fleet whose founders have left has them too. The drawn replicas stay as they were, and neither the log nor any message changes. A fleet with over 16 hosts for each seat has no spares, since under one signature in 16 million has all six draws among its members.

**Cost.** Up to two more hosts see an exploit. In a small fleet, each host looks through the signatures again whenever a host joins, changes or leaves. 0.2.0 does not answer a spare replica, which therefore says `copying` until one other keeper has been upgraded. With 64 signatures and only the ordinary hosts upgraded, this version's `status --wait` took 52 s, and 7 s once one member had followed. The guide upgrades the operators last, and their old program does not wait for such hosts.

**Test.** The case `disks/disks_emptied_in_two_waves.py`, and `every_signature_of_a_small_fleet_has_two_replicas_outside_its_committee`.
