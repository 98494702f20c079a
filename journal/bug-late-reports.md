# Three late reports put a lone detector's search off past its deadline

Ids: network-30. Fixed.

**How it showed.** In virtual time, the aggregators and the first 34 witnesses of a bug's only detector were faulty. If all were silent, the bug was confirmed in 331 ms. If three of them reported after 240, 470 and 930 ms, it took 1,581 ms.
Before the search waited for slow witnesses, both took 136 ms. The delay needs at least 25 of those 34 to be dead or lying, and it did not show with correct aggregators, which take the submission over.
The members' introductions do not wait for late reports, so f+1 correct detectors do not depend on the search.

**Cause.** The fix for [outside-23](bug-overload-does-not-end.md) brought it in. A late report puts the search off for as long again as the report took, since it shows that the witnesses are slow. A liar can be late on purpose, and its seal is not yet checked.

**Fix.** The pause ends while the deadline can still be met, unless the detector's own replay was slow, which no peer can fake. The case now takes 551 ms.

**Cost.** An overloaded host whose own replay happened to be quick searches sooner. A lone detector whose replay takes 30 ms, and whose first 1,000 witnesses are silent or late, still takes 1,075 ms.
The core promise of 1 s is for f+1 detectors, so it does not cover that case.

**Test.** `late_reports_do_not_put_the_search_off_past_the_deadline`, in `crates/protocol/host/tests/host/admission/late_reports.rs`.
