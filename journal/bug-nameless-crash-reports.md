# An armed server's crash reports lose function names

Ids: checks-11. Open.

**How it shows.** One test of [Redis's suite](../testing/trials/README.md#real-test-suites) looks for a function's name in a crash report, and fails when Redis is armed.

**Cause.** `backtrace_symbols` and `dladdr` know only exported symbols. An armed server runs the checked copies of its functions, which are local.

**Test.** `an_armed_program_can_look_up_its_functions_names` in `crates/native/compiler/tests/compiler/known_bugs.rs`.
