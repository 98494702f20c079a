# Three late reports put a lone detector's search off past its deadline

Ids: network-30. Open.

**How it shows.** In virtual time, the aggregators and the first 34 witnesses of a bug's only detector were faulty. If all were silent, the bug was confirmed in 331 ms. If three of them reported after 240, 470 and 930 ms, it took 1,581 ms.
Before the search waited for slow witnesses, both took 136 ms. The delay needs at least 25 of those 34 to be dead or lying, and it did not show with correct aggregators, which take the submission over. The pause ends 1.5 s after the first wave.
The members' introductions do not wait for late reports, so f+1 correct detectors do not depend on the search.

**Cause.** The fix for [outside-23](bug-overload-does-not-end.md) brought it in. A late report puts the search off for as long again as the report took, since it shows that the witnesses are slow. A liar can be late on purpose, and its seal is not yet checked.

**Tried.** The pause can end at `patient_until`, unless the detector's own replay was slow. The case then took 551 ms. That was left out, because overloaded hosts would search sooner again, and its effect on outside-23 has not been measured on an idle machine.

**Test.** `late_reports_do_not_put_the_search_off_past_the_deadline`, in `crates/protocol/host/tests/host/known_bugs/late_reports.rs`.
