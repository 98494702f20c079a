# During an activation, members could refuse each other's lists until its height ended

Ids: none. Fixed.

**How it showed.** It came with [the fix for signatures that an upgrade lifted](signature-lifted-by-upgrade.md). In the simulator, one silent traitor of four gave
the correct members different inputs for one bug, which tripped different bugs on the staged build. While the activation's height was kept from ending, no
signature was confirmed any more, and a genuine attack was not enforced after 2 s.

**Cause.** A member seals a signature only in lists that have the counterparts of its own input. Members add only each other's first lists to their own, and a
counterpart that came later was in none of those. So no list satisfied all three.

**Fix.** A member that has to repeat its list first adds its durable signatures of staged builds. The others fetch them and do the same. The wait between
such top-ups doubles, so traitors cannot use them to cause many lists.

**Test.** `members_whose_inputs_trip_different_bugs_on_the_new_build_still_confirm`, in `testing/sim/src/adversary/renamed_bugs.rs`. The simulator now has bugs that an upgrade renames or fixes.

**Cost.** A member keeps up to 16 more lists from each seat for one certificate.
