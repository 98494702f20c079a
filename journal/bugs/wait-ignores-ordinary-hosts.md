# `status --wait` passed while hosts with no seat lacked their evidence

Ids: core-360. Fixed.

An independent test of the core saw it once in 25 runs, and reading the wait gave the cause.

**How it showed.** Eight hosts' disks were emptied in two waves, each after `cordon status --wait`. With three ordinary hosts in the first wave and the other five in the second, the audit found no evidence for many of 80 entries.

**Cause.** The wait heeded only 2f+1 members. An emptied replica is current within milliseconds, and begins to copy a second later. Nor did the status show it. A member also counted as done if it had lacked nothing at any time in the wait, even before the awaited entries were ordered.

**Fix.** The wait lasts until every host lacks no evidence, and begins to count only when all are current and have the entries. The status lists hosts with no seat as `copying` too. [A second cause](no-replica-outside-the-committee.md) gave the same loss.

**Cost.** The wait is about a second longer after a start or a new entry. Any one host that says it lacks evidence, and copies none, makes it last 30 s. It then succeeds, since evidence can be lost for good, and the status still says `copying`.

**Test.** The case `disks/disks_emptied_in_two_waves.py`.
