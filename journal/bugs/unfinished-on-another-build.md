# An exploit whose replay did not finish on another build got no signature there

Ids: core-110. Partly fixed.

An independent test of the core listed it as a lead.

**How it showed.** Two builds were enrolled, with different names for a bug. A padded exploit was over the older build's budget. It got 202, and an entry only on the newer build.

**Cause.** `compare_builds` took an unfinished replay for one that trips no bug.

**Fix.** The host cuts the input as short as it can on the build where it was detected, in at most 256 replays, and replays what is left on the other. A first attempt used the usual trimming, and failed the test, since that stops at an input that is small enough to send.

**What is left.** If that does not finish either, no member could confirm it, so that build gets no signature from this input. The host logs a warning, and the detector still gets 202. No design can sign it there, since a signature needs 2f+1 finished replays on that build, and a replay that runs out of time shows no fault. Keeping the input unsettled was rejected by reasoning: it would hold its place in the queue, and hold up `host leave`, until the build is retired.

**Tests.** The case `detections/unfinished_on_another_build.py`, and the expected failure `detections/never_finished_on_another_build.py`.
