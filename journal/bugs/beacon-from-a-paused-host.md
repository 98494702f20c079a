# A paused host brought a dead detector's beacon back

Ids: verdict-18. Fixed.

**Found by** an independent test of the sandbox.

**How it showed.** A lost detector was replaced after 61 to 63 s in 7 fleets of 12, against a promise of 40 s.

**Cause.** A beacon's life counts from when it is read, and the resumed host corrected each volunteer with it.

**Fix.** Hosts remember a beacon that has lapsed as they do one that was withdrawn, and answer it with a withdrawal.

**Test.** `a_host_that_was_paused_does_not_bring_a_dead_detectors_beacon_back`, among the election's tests.
