# One unreadable sector kept an agent from starting

Ids: storage-16. Fixed.

**How it showed.** The agent exited with "cannot read the store: Input/output error".

**Cause.** The scan passed any error up.

**Fix.** After an error a start reads page by page, and takes a page that fails for damage. Pruning still gives up on an error, because the error may pass, and the copy would lack that record for good.

**Test.** `an_unreadable_sector_costs_only_the_record_that_it_is_in`, in `crates/protocol/store/tests/scan.rs`.

**Cost.** A store with a bad sector is not pruned while that sector stays unreadable.
