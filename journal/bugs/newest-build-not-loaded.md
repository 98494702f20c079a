# A host gives no verdict until it has loaded an upgrade's build

Ids: outside-33, K39. Partly fixed.

**How it showed.** In [the check of 3eb978a5](../runs/promise-history.md#the-check-of-every-row-at-3eb978a5), the part `crossed` cut off four hosts of 24, two of them members, just as an upgrade began.
A connected host answered one legitimate check with 503 `catching_up`, and its status said `no_module`. It had given a verdict 0.1 s before, and gave the next 0.2 s after. That breaches D31. No attack was allowed.

**Cause.** A host that lacked a new build went on with the old one only until the new one had a signature. An upgrade gives it one for each bug that has moved.
We did not find why this host was slow to load it. It may have asked one of those that were cut off.

**Fix.** A moved bug is still blocked on the old build, so the host now checks there. It still says that it is not ready.
Our first fix kept it ready too, and the simulator refused that: a ready host must be able to replay on every build that has a signature.

It still stops once the new build has a signature for a bug that no older build has one for. Only a run of that build tells such an exploit from a legitimate request, so any verdict could be wrong.
That takes an outbreak during the fetch. The run's record does not show which of the two it was.

**The second fix.** [The check of ee1b4fe5](../runs/promise-history.md#the-check-of-every-row-at-ee1b4fe5) saw the same 503, for under a second. Such a check now waits for the build, and then gets its true verdict.
Checks wait until 3 s after the first of them, so a host that cannot load a build does not slow every caller.

**Why the rest cannot be fixed.** Servers may run a build as soon as it is enrolled, so an exploit of it must be confirmed within 1 s, whichever hosts still lack it. Take two builds that differ in which request trips that bug, and a host
that has neither. It must give that request the same answer under both, and one of `allow` and `block` is wrong. So it can only wait, or say that it does not know.
Making the build the newest in a second command would not help, since exploits are tried on every enrolled build.

**The bound.** It lasts until the host has the build. `large_modules.rs` of `cordon-host` holds that to 12 s for 50 MB, and to 5 s for 4 MB with a third of the fleet silent. Only what is over 3 s gets 503.

**Tests.** `testing/known-bugs/run outside-33`, `tests/host/health.rs` of `cordon-host`, and `guard/tests.rs` of `cordon-agent`. The first sight was in `testing/audit/run promise crossed --seed 206`.
