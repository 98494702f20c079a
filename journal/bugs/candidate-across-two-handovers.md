# A member kept a candidate whose reports had lapsed

Ids: core-35. Fixed.

The simulator found it, in a run that a planted bug had only shifted. That is seed 1000001626 with four seats, at c6524176 with `kept-before-sync.patch`. It has not been seen on real processes.

**How it showed.** A signature crossed two handovers before it was ordered. A member of all three committees then offered evidence that an audit refuses. In the second term the others had refused its candidate too, which delayed the confirmation.

**Cause.** One reporter had a seat in the second committee, and the other in the third. The member replayed newer candidates in both terms, but its pool kept the first that it had.

**Fix.** An inherited candidate whose reporters no longer count is *outdated*. The member keeps it, since it may be the only copy of the input, but fetches and takes a newer one. That costs one more replay for each such signature. A member that can get no newer one in two whole terms still ends with the old reports.

**Test.** The simulator's `a_member_gives_up_an_inherited_candidate_whose_reporter_has_a_seat`. The first run passes with the fix too, and orders the signature in its second term.
