# A host gives no verdict until it has loaded an upgrade's build

Ids: outside-33. Open.

**How it showed.** In [the check of 3eb978a5](../runs/promise-history.md#the-check-of-every-row-at-3eb978a5), the part `crossed` cut off four hosts of 24, two of them members, just as an upgrade began.
A connected host answered one legitimate check with 503 `catching_up`, and its status said `no_module`. It had given a verdict 0.1 s before, and gave the next 0.2 s after. That breaches D31. No attack was allowed.

**Cause.** `check` replays on the newest build, and the guard gives no verdict without it. The entry that makes a build the newest can reach a host before that host has loaded the build.
We did not find why this host was slow. It may have asked one of those that were cut off.

**A possible fix.** The builds share their signatures, so the guard could go on blocking with the previous build until the new one has loaded.

**Test.** It has none that is expected to fail. It was seen once, in `testing/audit/run promise crossed --seed 206`, and a seed does not fix the timing.
