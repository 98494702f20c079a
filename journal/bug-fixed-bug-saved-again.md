# A detection of a bug that an upgrade has fixed is saved again at every start

Ids: ledger-9. Open.

**How it shows.** Five starts appended five copies of the input, against one if the new build still has the bug.

**Cause.** A detection with no bugs counts as ordered, so it is skipped before it can replace the old one.

**The fix to try.** Let every detection replace the older ones first, and only then skip it. When pruning, drop both records together.

**Test.** `crates/protocol/host/tests/host/known_bugs/fixed_bug.rs`.
