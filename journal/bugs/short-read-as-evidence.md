# An innocent request becomes the evidence in place of the attack

Ids: verdict-30. Fixed.

**Found by** an independent test of the path from an attack to a verdict.

**How it showed.** The evidence held another client's password, and not the attack.

**Cause.** The minimiser took any fault with the right name, even a read of a few bytes too many, which legitimate requests make.

**Fix.** It wants only a fault that could be reported. The agent's second look at the whole recording is gone.

**Test.** `a_harmless_short_read_does_not_stand_in_for_the_attack`, in `minimising.rs` of `cordon-replay`.
