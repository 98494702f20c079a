# A harness with a watchdog thread does not build

Ids: verdict-145. Fixed.

**Found by** following the leads of an independent attack on the sandbox.

**How it showed.** The thread called `exit` after a second. `build` said that no benign request returns.

**Cause.** Time now [passes after a harness has returned](harness-thread-cut-off.md), and the watchdog's exit replaced the request's answer.

**Fix.** A request that has returned stays so, unless a fault follows.

**Test.** `a_watchdog_that_ends_a_harness_after_its_request_changes_nothing`.
