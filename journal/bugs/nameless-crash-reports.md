# An armed server's crash reports lose function names

Ids: checks-11. Fixed.

**How it showed.** One test of [Redis's suite](../../testing/trials/README.md#real-test-suites) looks for a function's name in a crash report, and failed when Redis was armed.

**Cause.** `backtrace_symbols` and `dladdr` know only exported symbols. An armed server runs the checked copies of its functions, which were local.

**Fix.** The copy of a visible function has the symbol `NAME.armed`. A call that was already running when the server was armed, and an inline C++ function, still have no name.

**Test.** `an_armed_program_can_look_up_its_functions_names`.
