# A detection of a bug that an upgrade had fixed was saved again at every start

Ids: ledger-9. Fixed.

**How it showed.** Five starts appended five copies of the input, against one if the new build still has the bug.

**Cause.** A detection with no bugs counts as ordered, so it is skipped before it can replace the old one.

**Fix.** Every detection replaces the older ones first, and only then is skipped. Pruning still drops the newer record and keeps the older, so the input is
replayed and saved once more after a pruning. That does not accumulate.

**Test.** `crates/protocol/host/tests/host/fixed_bug.rs`.

**Cost.** None.
