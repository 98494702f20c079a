# `cordon status` said "can confirm" with too few hosts left to report

Ids: outside-10. Fixed.

**How it showed.** With fewer than f+1 hosts up outside the committee, nothing was confirmed, and `cordon status --tolerate 1` exited with 0. Once members had the detection, it said that no command could take effect, which was false too.

**Cause.** The list of problems did not count possible witnesses.

**Fix.** Fewer than f+1 answering hosts without a seat is a problem, `too_few_witnesses`. A stalled log no longer claims anything about commands.

**Test.** `a_fleet_can_be_seen_and_rescued`.

**Cost.** None.
