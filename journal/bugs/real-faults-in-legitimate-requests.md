# A legitimate request can trip a real fault, or need more stack when armed

Ids: K15, K22. Open.

A review of the journal and the manual found it. A harmless fault that `benign/` lacks is signed and blocked everywhere (K15). Armed frames can overflow a stack that the program allocates itself (K22).

**Cause.** No check can tell a write that the C library's spare bytes absorb from the first byte of an attack. Checked frames have padding, and Cordon enlarges only threads' stacks.

**What to try.** [A read after a scope](harmless-read-after-scope.md) is provably harmless, and no longer a fault. A write into padding is not, since a later read may follow it. `makecontext` could run a coroutine on a larger stack of the runtime's, but nothing says when to free that.

**Test.** The tests in `crates/native/compiler/tests/compiler/known_bugs.rs` that name K15 and K22.
