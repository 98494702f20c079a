# The victim of a stored attack has its other requests sent out

Ids: verdict-36. Fixed.

**Found by** an independent test of the path from an attack to a verdict.

**How it showed.** The evidence held 30 of the victim's 1,500 unrelated requests.

**Cause.** The last connection counted as the attacker's, and got only 24 replays and 200 ms.

**Fix.** All connections are [minimised alike](../decisions/minimiser.md), and a search that runs out of time reports nothing.

**Test.** `the_victim_of_a_stored_attack_keeps_only_what_is_needed` and `padding_of_many_different_reads_is_overwritten`, in `minimising.rs` of `cordon-replay`.
