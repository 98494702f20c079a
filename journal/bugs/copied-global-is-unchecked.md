# A library's global was unchecked in a position-dependent program

Ids: cc-39. Fixed.

An independent test of the compiler and the checks found it. A detector missed its overrun, and a server with the signature served it.

**Cause.** The loader copied the variable into the executable, where it had no record.

**Fix.** `cordon cc` compiles with `-fno-direct-access-external-data`, so no such copy is made.

**Test.** `a_librarys_global_is_checked_in_a_position_dependent_program` in `crates/native/compiler/tests/compiler/builds.rs`.
