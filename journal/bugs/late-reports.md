# Three late reports put a lone detector's search off past its deadline

Ids: network-30. Fixed.

**Since [Intake without feedback](../decisions/intake-without-feedback.md).** No report moves the time of a claim, so lateness puts nothing off. The cost is that a lone detector whose witnesses are really slow recruits once, with 170 small requests and at most 20 more replays. The rest of this entry describes the earlier design.

**How it showed.** In virtual time, the aggregators and the first 34 witnesses of a bug's only detector were faulty. If all were silent, the bug was confirmed in 331 ms. If three of them reported after 240, 470 and 930 ms, it took 1,581 ms.
Before the search waited for slow witnesses, both took 136 ms. The delay needs at least 25 of those 34 to be dead or lying, and it did not show with correct aggregators, which take the submission over.
The members' introductions do not wait for late reports, so f+1 correct detectors do not depend on the search.

**Cause.** The fix for [outside-23](overload-does-not-end.md) brought it in. A late report puts the search off for as long again as the report took, since it shows that the witnesses are slow. A liar can be late on purpose, and its seal is not yet checked.

**Fix.** The pause ends while the deadline can still be met, unless the detector's own replay was slow. The case now takes 551 ms.

**What remains.** The attacker chooses the exploit, and so can make that replay slow. With a replay of 50 ms, the same case takes 970 ms if the liars are silent, and 1,375 ms if three report late. With 40 ms, it is 800 ms and up to 1,115 ms.
With correct aggregators, or with f+1 detectors, every replay that was tried, of up to 100 ms, was confirmed in time.

**A fix that was not kept.** We let only a replay of over 83 ms put the search off past the deadline. Late reports then made no outbreak late that was otherwise in time. But a detector whose witnesses shared one busy core
began to search again, which is a part of [outside-23](overload-does-not-end.md). That needs no liar, so it is the worse bug. A detector cannot tell those witnesses from liars.

**Cost.** An overloaded host whose own replay happened to be quick searches sooner. A lone detector whose replay takes 30 ms, and whose first 1,000 witnesses are silent or late, still takes 1,075 ms.
The core promise of 1 s is for f+1 detectors, so it does not cover that case.

**Test.** `late_reports_do_not_put_the_search_off_past_the_deadline`, in `crates/protocol/host/tests/host/admission/late_reports.rs`. What remains is in that file's module `known_bugs`, and is expected to fail.
