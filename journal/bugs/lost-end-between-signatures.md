# A lost end that begins between two signatures cannot be imported

Ids: tools-150. Fixed.

**Found by** an independent test of the fixes to imports.

**How it shows.** A fleet signed one bug, was backed up, signed more and was exported. After the restore, every import of that export failed with `the signers are not 2f+1 distinct members`. It carried nothing, so the lost signatures' exploits passed. This came with the fix for tools-133.

**Cause.** `lost_changes::restore` rebuilds the shared state from the export's first blocks alone. The last of those may be covered: its own certificate was dropped, and a later block's vouches for it. `Chain::certify` refuses blocks that end in the middle of such a run.

**Fix.** `state_after` replays the whole export, and keeps the state that it had after the last shared block.

**Test.** [`lost_end_between_signatures.py`](../../testing/known-bugs/cases/upgrades/lost_end_between_signatures.py).
