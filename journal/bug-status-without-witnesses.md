# `cordon status` says "can confirm" when too few hosts are left to report

Ids: outside-10. Open.

**How it shows.** In a fleet of 42 with 31 seats, one ordinary host was down. Nothing was confirmed in 20 s, and `cordon status --tolerate 1` said that the
committee could confirm, and exited with 0.

**Cause.** The list of problems does not count the hosts that could be witnesses.

**The fix to try.** Call the fleet unhealthy when fewer than f+1 current hosts have no seat, and say why. Make set-up warn that 4f+2 hosts leave no spare.

**Test.** [`status_without_witnesses.py`](../testing/known-bugs/cases/status_without_witnesses.py). Run `testing/known-bugs/run outside-10`.
