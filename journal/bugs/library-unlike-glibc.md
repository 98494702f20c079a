# The C library gave other answers than glibc, and correct programs then faulted

Ids: sandbox-2. Fixed.

**How it showed.** Twelve natively clean requests were blocked by every host. For example, `strtok_r` left a null pointer, `%ms` was read as a number, and `getenv` did not see `setenv`.

**Cause.** The library guessed wherever it was incomplete. It ignored flags, printed unknown conversions as text, and let calls fail or succeed with no effect.

**Fix.** Where a function is known to be incomplete, it now ends the replay as over budget, with the reason. Ordinary calls were corrected or completed: the formats of `printf`, `scanf`, `strftime` and `strptime`, `fnmatch`, `getaddrinfo`, `strerror`, `rand`, `errno` after `malloc` and mathematics, the environment, signal masks, `open_memstream`, `MAP_FIXED`, and sleeping. The documentation lists what ends a replay, and the differences that remain.

**Test.** `a_library_call_has_the_effects_of_glibcs_or_ends_the_replay` in `crates/sandbox/tests/fidelity.rs`, of whose 42 cases all failed before. `glibc.rs` makes 1,000 generated calls of each of 22 kinds, and every kind had wrong answers before.

**Cost.** A request that makes such a call is unchecked. If start-up makes one, as by choosing the locale `en_US.UTF-8`, `build` now fails until the harness defines that function. So it does if a benign request calls `tmpfile`, `system` or `raise`. For the other calls of a benign request it warns.

**Review.** Further correct programs still faulted: `getcwd(NULL, size)` returned too small a block, `fscanf` set `feof` too early, `ferror` was never set, and `fseek` passed the end of a stream from `fmemopen`. Those are fixed, with cases in the same test, and `TZ=GMT` is accepted again. [Others remain](unnoticed-differences.md).
