# An agent that had not caught up threw its server's report away

Ids: record-5. Fixed.

An independent test of the whole system found it. A review of the design had found the like for a host that is busy.

**How it showed.** A host missed an upgrade, and its detector already ran the new build. The agent replayed the attack on the old build, logged `unreproduced`, and dropped the only copy.

**Cause.** A refusal was final whatever the host's standing. And a `Busy` from the host counted as a failure to reproduce: the report was minimised up to 20 more times, and dropped after 10 s.

**Fix.** A report from a build that the host does not know is refused only by a host that is in touch with the committee. Until then it stays in the server's slot. A minimised report is offered until the host takes it, with pauses that double up to 4 s, and is not minimised again. A sandbox that cannot start counts as busy, so such a report is given up after 70 s, and not at once.

**Test.** The case `detections/report_of_an_unknown_build.py`.
