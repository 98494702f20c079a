# A member that cannot replay kept its seat once the substitutes were spent

Ids: core-280. Fixed.

An independent test of [the redraw](crowded-datacenter.md) found it. Members of a fleet of twelve lost their sandbox one after another. The fifth kept its seat. With a sixth the committee was paused, and a detection got 429, although ten hosts were fit. Dead members were replaced eight times out of eight. A member that hears nobody keeps its seat in the same way. `cordon rotate` gives a new list.

**Cause.** A member resigns by voting for its own replacement. `ReconfigurationVotes::review` drops that vote when the log would not admit it, which is so once no substitute is left. The others then see no failed member, so only the unfit one votes for a redraw.

**Fix.** A member that has found no substitute keeps that vote in its heartbeats. No other member seals it, so it only tells them of the resignation.

**Tests.** The simulator's `a_member_with_no_sandbox_is_replaced_as_often_as_a_dead_one`, and [`resigned_without_a_substitute.py`](../../testing/known-bugs/cases/network/resigned_without_a_substitute.py).
