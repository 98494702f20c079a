# A kept exploit lost its bug when it was cut to fit a lower limit

Ids: core-32. Partly fixed.

An independent attack on the fix of record-12 found it.

**How it showed.** A cut-off host answered `kept`, and an upgrade lowered `max_request_bytes` from 65,536 to 1,024. Three inputs got no signature: a faulting read, a write 40,000 bytes in, and a new write before a known attack.

**Cause.** The host tried up to 67 parts of the input blindly, and took the first with any bug that a guard would report, even a decided one.

**Fix.** The guard's replay has no such limit, so the host first learns which new bugs the whole input trips on that build. It then makes the cuts that keep them, as trimming does. Reads count if the input was reported for a read, and only those that the whole input makes. The blind parts remain for a build that shows nothing for the whole, and now pass over decided bugs. It costs up to 257 more replays for each such input and build.

If a cut keeps only some of those bugs, the host follows the input to that build again, for the rest. Each round needs a new bug, so the rounds end.

**What is left.** Members take no evidence over the build's limit. So an exploit that needs more bytes than that gets no signature there, and the host drops it with a warning.

**A failed attempt.** Witnesses and members replayed evidence of up to 4 MiB whatever the limit, and the host submitted the whole input if no cut fitted. It is the commit *Try replaying evidence that is longer than its build allows*. Each fleet had eight hosts and four seats.

| Fleet | Outcome |
|---|---|
| Every host had the change | The exploit was blocked 0.6 s after the cut healed |
| Two members lacked it | No signature in 20 s. They take such evidence for a lie |
| The new harness copied its request into 1,024 bytes, as its limit lets it | That copy was signed, and a harmless request of 2,000 bytes went from `allow` to `block` |

A new wire version would mend the second, but not the third. A member has only the new build, so it cannot tell a bug that needs more bytes from a harness that relies on its limit, and any one host could have the latter signed. A false signature is the worse fault, so the change is undone.

**Tests.** The cases `detections/cut_keeps_the_reported_bugs.py` and `bugs_that_do_not_fit_together.py`, and the expected failure `detections/exploit_that_cannot_fit.py`.
