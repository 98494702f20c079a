# A host pruned its log on the word of a former archivist

Ids: committee-18. Fixed.

**How it showed.** In the simulator, with seeds 5072000312, 5072000321 and 5072001451. A host dropped old blocks that only 2f of the present archivists had said that they held. No block was lost.

**Cause.** The host counted an archivist's consent even if that archivist had left, or had been replaced, before the last answer came.

**Fix.** It counts only those that are archivists when it decides.

**Test.** `a_former_archivists_consent_to_prune_does_not_count`, in `testing/sim/tests/scripts/seeds.rs`, runs those seeds. A change to the protocol's timing can make them miss the case.

**Cost.** Such a pruning waits for the new archivist, or for the next checkpoint.
