# A program's own `signal` was left out if it lay in an archive

Ids: cc-10. Fixed.

An independent test of the compiler and the checks found it. The server silently used the C library's, and waited for ever for a silent client.

**Cause.** The runtime came first on the link line, so its weak wrapper satisfied the reference.

**Fix.** The runtime comes after the user's inputs. So a static allocator such as `libjemalloc.a` is now really linked, and leaves the heap unchecked, as the manual says.

**Test.** `a_programs_own_function_is_taken_from_its_archive` in `crates/native/compiler/tests/compiler/builds.rs`.
