# A version script hid the runtime

Ids: cc-11. Fixed.

An independent test of the compiler and the checks found it. With `local: *`, a confirmed exploit in a library was served, and a legitimate `realloc` aborted the server.

**Cause.** The script outranks the flag that exports the runtime's symbols.

**Fix.** `cordon cc` links with a copy of the script that lists those symbols. It refuses such a script if it names a version, since `malloc` must have none, or if it is given in a response file.

**Test.** `a_version_script_does_not_hide_the_runtime` in `crates/native/compiler/tests/compiler/builds.rs`.
