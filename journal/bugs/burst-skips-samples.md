# A burst of checks makes a host skip its samples

Ids: clients-41. Open.

An independent test of the core found it. With `detect = 1.0` and no signature yet, about 2,650 of 3,000 quick checks were never tried, and the exploit among them was not signed.

**Cause.** Such a check is answered with no replay, while one thread replays the samples and 256 may wait. A sample that is answered busy is not tried again either.

**What would fix it.** A sampled check could wait for a slot. That would hold legitimate requests up behind costly ones, which `a_costly_sample_delays_neither_a_detection_nor_a_check` forbids. It was not tried.

**Test.** `known_bugs` in `crates/tools/cordon/tests/holding.rs`.
