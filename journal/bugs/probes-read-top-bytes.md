# The probes read a pointer's top bytes as no server has them

Ids: sandbox-27. Fixed.

**How it showed.** A program made a tolerated over-read, and tested both those bytes and a pointer's top byte, which is zero on a server.

- With `top || !beside` before an overflow, the guard reported a fault that needs a guess. The first replay reached it by the top byte, and the second by the guessed zero.
- With `!top && beside`, the guard found that no value of the read leads to the overflow, so the exploit got a plain `allow`.

**Cause.** Only the first attempts had [a second replay](../decisions/top-bytes.md). The probes and the taint run, which decide whether a guess matters, had none.

**Fix.** Every attempt has one, and so has the taint run. The unknown bytes of both replays count.

**Test.** `top_bytes_do_not_make_a_guess_seem_to_decide_nothing` and `top_bytes_do_not_hide_a_bug_behind_a_tolerated_read`, in `crates/sandbox/tests/fidelity.rs`.

**Cost.** A request that reads outside an object and loads a top byte takes twice as many replays. In nginx and OpenSSL, whose start-ups load one, that is every request with such a read.
