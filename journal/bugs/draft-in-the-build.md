# `cordon upgrade .` packs its own draft, and never finishes

Ids: tools-24. Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** With two operators, each run and approval enrolled another build, and none got the signature.

**Cause.** The draft is written to the working folder, which the next run packed. So no two runs made the same build.

**Fix.** A build leaves out every file whose first line names one of Cordon's formats: drafts, exports, rosters, caches, builds and transcripts. Any other file that changes in the folder still makes a new build, since the server may read it.

**Test.** `a_fleets_keys_are_refused_and_its_other_files_are_left_out`, in `secrets.rs` of `cordon-replay`.
