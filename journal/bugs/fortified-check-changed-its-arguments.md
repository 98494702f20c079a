# An older library's fortified read aborted an armed program

Ids: cc-132. Fixed.

**Found by** an independent test of the fixes to the compiler. The fix for cc-110 brought it.

**How it showed.** A fortified library that 485952e9 compiled aborted on a correct `fread`, in a newer program that was armed. No release's code was affected.

**Cause.** `cordon_limit_fortified` gained a first argument and kept its name.

**Fix.** The new function is `cordon_limit_fortified_at`, and the old name has its old arguments. It knows no site, so a signature that names only the call leaves the bound to the C library, which aborts on an overrun.

**Test.** `an_older_library_keeps_its_fortified_bound` in `crates/native/compiler/tests/compiler/ordinary.rs`.
