# A host gives no verdict until it has loaded an upgrade's build

Ids: outside-33. Partly fixed.

**How it showed.** In [the check of 3eb978a5](../runs/promise-history.md#the-check-of-every-row-at-3eb978a5), the part `crossed` cut off four hosts of 24, two of them members, just as an upgrade began.
A connected host answered one legitimate check with 503 `catching_up`, and its status said `no_module`. It had given a verdict 0.1 s before, and gave the next 0.2 s after. That breaches D31. No attack was allowed.

**Cause.** A host that lacked a new build went on with the old one only until the new one had a signature. An upgrade gives it one for each bug that has moved.
We did not find why this host was slow to load it. It may have asked one of those that were cut off.

**Fix.** A moved bug is still blocked on the old build, so the host now checks there. It still says that it is not ready.
Our first fix kept it ready too, and the simulator refused that: a ready host must be able to replay on every build that has a signature.

It still stops once the new build has a signature for a bug that no older build has one for. Only a run of that build tells such an exploit from a legitimate request, so any verdict could be wrong.
That takes an outbreak during the fetch. The run's record does not show which of the two it was.

**Still open.** [The check of ee1b4fe5](../runs/promise-history.md#the-check-of-every-row-at-ee1b4fe5), which has that fix, saw the same 503 during an upgrade. Nothing bounds how long it lasts.

**Test.** `tests/host/health.rs` of `cordon-host` holds both sides of that bound. The first sight was in `testing/audit/run promise crossed --seed 206`.
