# `cordon log` showed entries that had no effect like any other

Ids: operator-34. Fixed.

**How it showed.** One block held a token's expiry and a request to join with it. The log said that the host had joined, although it had not.

**Cause.** An entry stays in its block even if an earlier entry of that block has made its condition false.

**Fix.** The summary of such a command or request begins with "NO EFFECT".

**Test.** `entries_that_had_no_effect_are_marked`, in `crates/tools/operator/src/monitoring/log.rs`.

**Cost.** None.
