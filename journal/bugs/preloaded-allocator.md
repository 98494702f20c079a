# A preloaded allocator disarmed every `new`

Ids: public-1. Fixed.

An independent test that recreated other projects' bug reports found it. With jemalloc in `LD_PRELOAD`, a confirmed overflow of a `new[]` block was served while the status said armed.

**Cause.** The runtime replaces `malloc`, but that library supplies `operator new` too.

**Fix.** A program that uses `new` refuses to start if a preloaded allocator supplies it, and says why. Defining the operators in the runtime would have displaced those in a program's own shared library, and would need C++ to throw `bad_alloc`.

**Test.** `a_preloaded_allocator_is_refused_at_start` in `crates/native/compiler/tests/compiler/builds.rs`.
