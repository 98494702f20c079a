# A member that cannot replay keeps its seat once the substitutes are spent

Ids: core-280. Open.

An independent test of [the redraw](crowded-datacenter.md) found it. Members of a fleet of twelve lost their sandbox one after another. The fifth kept its seat. With a sixth the committee was paused, and a detection got 429, although ten hosts were fit. Dead members were replaced eight times out of eight. A member that hears nobody keeps its seat in the same way. `cordon rotate` gives a new list.

**Cause.** A member resigns by voting for its own replacement. `ReconfigurationVotes::review` drops that vote when the log would not admit it, which is so once no substitute is left. The others then see no failed member, so only the unfit one votes for a redraw.

**Test.** [`resigned_without_a_substitute.py`](../../testing/known-bugs/cases/network/resigned_without_a_substitute.py).
