# Only the members keep some evidence, once those who ordered it have left

Ids: core-400. Fixed.

An independent test of the protocol's fixes found it. 0.2.0 does the same.

**How it showed.** In a fleet of eight, the four members are replaced one by one with `cordon host leave`. `cordon status --wait` and the audit succeed. The new members then all lose their disks, and the audit finds no evidence for any of three entries. The threat model allows that only for the last few seconds.

**Cause.** [Spare replicas](no-replica-outside-the-committee.md) make up two outside the committee that *ordered* a signature. Once that committee has left, any replica counts as outside it, even a present member. And a founder that leaves is succeeded by an archivist, which is a member until the next rotation.

**Fix.** If fewer than two enrolled keepers are outside the present committee, further spare replicas make up the two. That changes nothing until a certifier has left.

**Cost.** In a small fleet that has changed, each host looks through the signatures again at every handover. Up to two more hosts may then copy an exploit.

**What is left.** A fleet with over 16 hosts for each seat has no spares. By reading, if most of its founders and all its archivists have been replaced, only members keep some evidence until the next rotation.

**Test.** The case `disks/replicas_all_take_seats.py`.
