# For a minute after a fault or a signature, threads wait for free locks

Ids: undo-18. Partly fixed.

**Found by** an independent test of containment.

**How it showed.** Beside requests that computed for 40 ms, cheap ones took up to 721 ms.

**Cause.** The wait for a turn began afresh whenever another thread won it.

**The fix.** It now has one deadline of 50 ms. A thread may still wait that long, spinning, for the turn and for each claimed lock. A budget for waiting is not built: it would trade those delays for ended workers.

**Test.** The expected failure `nobody_waits_for_a_free_lock`, in `containment/scenes.rs`. The single deadline depends on real time, and has no test in CI.
