# A leap of years excused a confirmed bug behind a revoked read

Ids: sandbox-20. Fixed.

**How it showed.** A program read the clock at start-up, and had a confirmed overflow of a table of days. A variant reached that overflow only for one value of an over-read that needed the present date.
The guard's further replays did not suspect the overflow, so with the read's signature revoked, the variant would get a plain `allow`.

**Cause.** [An earlier fix](date-excuses-an-exploit.md) stopped trusting what the benign requests trip after a leap of years, but only in a request's first replay. The replays behind a revoked read still tolerated all of it.

**Fix.** If start-up reads the clock, those replays tolerate only what `build` found.

**Test.** `a_leap_of_years_does_not_excuse_a_bug_behind_a_revoked_read` in `crates/sandbox/tests/clock.rs`.

**Cost.** Such a request is unchecked, even if only the leap makes it trip the bug.
