# Traitors and one fast clock prolonged a command for the next committee

Ids: operator-43. Fixed.

**How it showed.** With one traitor and one clock that was two days ahead, an approval lasted two days for every host that had no seat yet. After a handover, a traitor could have had the command saved long after it had failed.

**Cause.** The operator took the time from the (f+1)th latest clock, often among only 2f+1 answers. [Expiries of their own](bug-late-command.md) covered only the members that had answered.

**Fix.** If the first clocks disagree, the operator waits for the other members, and then takes the median.

**Test.** `a_traitor_and_one_fast_clock_do_not_prolong_a_command_for_the_other_members` tests the median. The wait has no test.

**Cost.** While a member is down and a clock is wrong, each reading of the log takes one more timeout. If the correct members' answers are lost, the first 2f+1 still decide.
