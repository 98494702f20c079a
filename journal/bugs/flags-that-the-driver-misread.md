# `cordon cc` misread some flags, and refused older C

Ids: public-8, public-9, user-8. Fixed.

Two independent tests, of other projects' bug reports and of twenty real servers, found it. `-Wl,-r` and `-Wl,-shared` got a runtime (public-8). A sanitizer in a response file was accepted, and one that was turned off again was refused (public-9). An implicit declaration did not compile (user-8).

**Cause.** The driver searched the words that it was given, and knew only clang's spellings. Clang 19 makes errors of four things that Debian 12's compiler warns of.

**Fix.** The driver reads the jobs that clang would run. Those four are warnings, unless the build has `-Werror` or `-pedantic-errors`.

**Test.** `each_mode_of_the_compiler_is_quiet`, `what_cannot_work_is_refused` and `older_c_compiles_unless_warnings_are_errors` in `crates/native/compiler/tests/compiler/builds.rs`.
