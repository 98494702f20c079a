# Traitors and one fast clock prolonged a command for the next committee

Ids: operator-43. Fixed.

**How it showed.** With one traitor and one clock that was two days ahead, an approval lasted two days for every host that had no seat yet. After a handover, a traitor could have had the command saved long after it had failed.

**Cause.** The operator took the time from the (f+1)th latest clock, often among only 2f+1 answers. [Expiries of their own](late-command.md) covered only the members that had answered.

**Fix.** If the first clocks disagree, the operator asks the other members again, waits for them, and then takes the median.

**Two faults of the first fix.** It waited without asking again, so one lost answer undid it. A session also drops the answers that come during a download, which any lying host can cause.
And it always took the earlier of two medians, so with four seats a traitor and one slow clock put the time back, and a new token would have expired at once. The operator's own clock now breaks that tie.

**Tests.** `a_traitor_and_one_fast_clock_do_not_prolong_a_command_for_the_other_members`, `a_member_whose_first_answer_is_lost_still_outvotes_a_traitor_and_a_fast_clock`
and `a_traitor_and_a_slow_clock_do_not_put_the_time_back`. The bug was found by reading, and has been seen only in these tests.

**Cost.** While a member is down and a clock is wrong, each reading of the log takes one more timeout. If the correct members' answers are lost twice, the first 2f+1 still decide.
With four seats, a traitor and one fast member prevail if the operator's clock is just as fast.
