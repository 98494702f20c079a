# After a lost end of the log, an import blocked bugs that were allowed or observed

Ids: tools-110, tools-111. Fixed.

An independent test of the operator's tools suspected the first, and a reading of the import found the second.

**How it showed.** A lost end revoked and allowed a signature, and after the import it was still in force (tools-110). It allowed another, signed it again and observed it, and the import blocked that bug until an approval (tools-111).

**Cause.** An import gave only the last lost word on a bug, and an `allow` does nothing to a signature in force. It also handed in an allowed bug's exploit with no hold.

**Fix.** It gives the revocation before the `allow`, if the export has no later signature and this log's is from before the loss. It sets a hold before it hands in an observed bug.

**Test.** [`lost_end_lifts_a_signature.py`](../../testing/known-bugs/cases/upgrades/lost_end_lifts_a_signature.py).
