# `upgrade` takes a stale harness for the new one

Ids: tools-28. Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** A bug was fixed in a header under `/usr`, or in a new header earlier on the search path. `upgrade` enrolled nothing, and a request that the fix had made legitimate was signed.

**Cause.** The stamp by which a build is skipped listed only the files that the last build had read, and none under `/usr`.

**Fix.** It lists those too, the absent paths at which a new header would be found first, and the subfolders of `benign/`. It still needs no compiler. A change to the system's headers now causes a build.

**Test.** `a_header_that_hides_another_or_a_sample_in_a_subfolder_replaces_the_module`, in `building.rs` of `cordon-sandbox`.
