# On saturated cores, a backlog of true bugs makes connected hosts call themselves isolated

Ids: outside-13. Open.

**How it shows.** 48 hosts with 31 seats shared four cores, and 400 bugs were detected during a cut of the committee. Over 5 s after the cut had ended, 13 hosts marked
a legitimate request as unchecked, with the reason `isolated`. A proxy with `--fail closed` refuses such a request. In the audit's `31-seats`, on eight cores that it shared
with two other fleets, up to all 72 hosts were not ready, on and off for 140 s after a flood of 1,100 bugs. Before large inputs were trimmed, the promise check's `padded`
also held the log up for 150 s, and small checks took up to 20 s. Nothing was lost in any of these runs.

**Cause.** It has not been traced. [A host's lease](bug-cut-off-host-allows.md) lasts only while its probes are answered in time, and it has caught up with the answers.
Most likely the probes wait behind [the backlog](bug-outbreak-behind-backlog.md), so that a slow host cannot be told from one that is cut off.

**The fix to try.** Send, answer and read probes ahead of all work on candidates, and bound that work.

**Test.** `testing/known-bugs/cases/backlog_isolates_hosts.py`.
