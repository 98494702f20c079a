# Two removals at once took the committee's quorum away

Ids: operator-37. Fixed.

**How it showed.** One member of seven was down, and two others were removed at once with `--now`. Each command counted the other's host among the five that must stay, and both took effect. Four members were left, so no further command could repair that.

**Cause.** A command that loses its serial number to another is made again, but the members were asked only before the first attempt.

**Fix.** They are asked before each attempt, and again if another command came while they were being asked.

**Test.** [`removals_race.py`](../../testing/known-bugs/cases/operators/removals_race.py).

**Cost.** One more round trip for each further attempt.
