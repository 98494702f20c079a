# One tolerated copy into a `std::string` excuses all the others

Ids: cc-46. Open.

An independent test of real servers and their clients found it. A harmless dangling `string_view` in `benign/` let an unrelated use after free pass the detector.

**Cause.** Every such copy is one site, in libstdc++'s header, and a tolerated fault ignores its object.

**Failed attempt.** We made the functions of `std::string` and `std::char_traits` stand for their callers. Two copies then had their own sites at `-O2`, but not at `-O0` or `-Os`. A bug's name would have depended on what the optimiser inlines.

**What to try.** Have a tolerated use after free name its object too. That changes the module's format, and what members of two versions agree on. Making the header's functions stand for their callers would rename stored signatures.

**Test.** `each_copy_into_a_string_is_its_own_site` in `crates/native/compiler/tests/compiler/known_bugs.rs`, which is expected to fail.
