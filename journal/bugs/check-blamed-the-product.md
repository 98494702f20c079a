# The check of the promises reported two breaches that were its own faults

Ids: outside-32. Fixed.

**How it showed.** At 12ccaa07 the check said that the log did not come back to a wiped committee (B6, D33), and that `cordon allow` had failed (D50).

**Cause.** `lost_disks` read the members' logs 0.3 s after the wipe, and took a 503 `catching_up` for an empty log. Those members already blocked by the old entry.
And the operator allowed a bug whose revocation had failed while the hosts were down, so the refusal was right.

**Fix.** `lost_disks` waits up to 5 s for the members to be ready. The judge excuses that refusal only if the revocation failed, and the log had no revocation by then that no command had reported.

**Test.** The two parts held when they were run again, and the old record of `rapid` no longer shows a breach of D50. [A second reader](../runs/changed-tests-after-review.md#two-faults-of-the-check) read the changes.

**Cost.** None to the product.
