# A recorded pause is one tick, however long

Ids: verdict-9. Fixed.

**Found by** an independent test of the path from an attack to a verdict.

**How it showed.** An attack that waited for three ticks of a timer got no signature.

**Cause.** A replay moves the clock through a pause in one jump.

**Fix.** The minimiser also tries with the last eight pauses cut into 64 steps each. Stepping in the replay itself would have made two versions judge one transcript differently.

**Test.** `a_pause_lets_a_timer_run_out_several_times`, in `minimising.rs` of `cordon-replay`.
