# A burst of checks makes a host skip its samples

Ids: clients-41. Partly fixed.

An independent test of the core found it. With `detect = 1.0` and no signature yet, about 2,650 of 3,000 quick checks were never tried, and the exploit among them was not signed.

**Cause.** Such a check is answered with no replay, while one thread replays the samples and 256 may wait. A sample that is answered busy is not tried again either.

**Fix.** The rest of a burst waits in a backlog of 16 MiB, which holds about 8,000 small requests. Only its first competes with later samples, so a backlog of costly ones hardly delays those.

**What is left.** Samples that keep coming faster than one thread replays them must be skipped, or their checks must wait. Waiting would hold legitimate requests up behind costly ones, which `a_costly_sample_delays_neither_a_detection_nor_a_check` forbids. A sample that is answered busy is still not tried again.

**Test.** [`burst_skips_samples.py`](../../testing/known-bugs/cases/detections/burst_skips_samples.py). The rest is in `known_bugs` in `crates/tools/cordon/tests/holding.rs`.
