# A benign sample for one port makes another port's bug tolerated

Ids: verdict-61. Partly fixed.

**Who found it.** An independent attack on the sandbox's fixes.

**How it showed.** A long sample for the main port overflowed a buffer at the control port, so that bug could never be signed. If it crashed there, the server did not build. Release 0.2.0 had neither effect.

**Cause.** Since [samples reach every port](only-the-first-listener.md), `build` took each for benign at all of them.

**Fix.** If some port takes a sample unharmed, a port that it crashes teaches nothing, and `build` warns of that.

**What remains.** Raw bytes cannot say where they belong, so a fault that the wrong port survives is still tolerated, with a warning. Leaving out long writes at later ports was tried, and [signed a benign sample](long-write-behind-a-health-port.md). No rule can serve both: in each, one port answers the sample and the other overruns, and the two need opposite verdicts on the same bytes at that other port. A sample that is a transcript names its port.

**Test.** `a_benign_sample_excuses_all_but_a_crash_behind_a_port_that_takes_any_bytes`. The expected failure is `a_benign_sample_excuses_no_overflow_at_another_port`.
