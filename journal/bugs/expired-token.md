# An expired token admitted a host

Ids: operator-17. Fixed.

**How it showed.** With one slow clock and one member down, a token for 2 s admitted a host after 12 s.

**Cause.** Ending a token took 2f+1 members' clocks, and using it took none.

**Fix.** A member prevotes for a join whose token has expired only after a polka, as it does for [an expired command](late-command.md).

**Test.** `an_expired_token_admits_nobody_though_the_log_still_has_it`.

**Cost.** A member whose clock is past a token's end counts as faulty for its joins. A join for which f+1 correct members prevoted in time can still be in the next block.
