# Only the members keep some evidence, once those who ordered it have left

Ids: core-400. Open.

An independent test of the protocol's fixes found it. 0.2.0 does the same.

**How it shows.** In a fleet of eight, the four members are replaced one by one with `cordon host leave`. `cordon status --wait` and the audit succeed. The new members then all lose their disks, and the audit finds no evidence for any of three entries. The threat model allows that only for the last few seconds.

**Cause.** [Spare replicas](no-replica-outside-the-committee.md) make up two outside the committee that *ordered* a signature. Once that committee has left, any replica counts as outside it, even a present member. And a founder that leaves is succeeded by an archivist, which is a member until the next rotation.

**Test.** The case `disks/replicas_all_take_seats.py`, an expected failure.
