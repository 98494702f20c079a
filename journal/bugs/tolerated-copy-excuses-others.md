# One tolerated copy into a `std::string` excuses all the others

Ids: cc-46. Open.

An independent test of real servers and their clients found it. A harmless dangling `string_view` in `benign/` let an unrelated use after free pass the detector.

**Cause.** Every such copy is one site, in libstdc++'s header, and a tolerated fault ignores its object.

**Failed attempts.** We made the functions of `std::string` and `std::char_traits` stand for their callers. Two copies then had their own sites at `-O2`, but not at `-O0` or `-Os`. A bug's name would have depended on what the optimiser inlines.

We also had a tolerated use after free excuse only its own object. A build lists one object for each site, so the second of two benign samples that read freed blocks at one site became a fault. Every enrolled build has such a list. Listing all objects in new builds alone would have two versions judge one input differently, and would still sign a harmless read of any block that the samples lack.

**Test.** `each_copy_into_a_string_is_its_own_site` in `crates/native/compiler/tests/compiler/known_bugs.rs`, which is expected to fail.
