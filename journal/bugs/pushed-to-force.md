# An upgrade advised `--force` without naming all that it would drop, or without need

Ids: operator-53, operator-54. Fixed.

**How it showed.** A detector's capture [can stop an upgrade](captures-steer-an-upgrade.md), and `--force` skips that check.

- An upgrade stopped for one entry that was in doubt, and called another fixed, although a running detector had an exploit for it that still worked (operator-53). The `--force` that it advised would drop both. A liar can cause such a doubt, by withholding the whole of its trimmed exploit.
- One host stopped a rollback, with an exploit that the earlier build's signature would have gone on blocking (operator-54).

**Cause.** The hosts were asked only if nothing was in doubt. And a capture was judged without a look at the signatures that the new build would get.

**Fix.** An upgrade that is not forced always asks, and gives all its reasons to stop at once. It ignores a capture whose bug the plan blocks anyway.

**Test.** `doubt_hides_a_variant.py` and [`liar_stops_rollback.py`](../../testing/known-bugs/cases/upgrades/liar_stops_rollback.py).

**Cost.** An upgrade that stops for a doubt first spends the time that it takes to ask the hosts. `--force` still asks nobody, so run the command without it first.
