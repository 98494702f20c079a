# A legitimate request can trip a real fault, or need more stack when armed

Ids: K15, K22. Open.

A review of the journal and the manual found it. A harmless fault that `benign/` lacks is signed and blocked everywhere (K15). Armed frames can overflow a stack that the program allocates itself (K22).

**Cause.** No check can tell a write that the C library's spare bytes absorb from the first byte of an attack. Checked frames have padding, and Cordon enlarges only threads' stacks.

**What to try.** [A read after a scope](harmless-read-after-scope.md) is provably harmless, and no longer a fault. [A short read](../decisions/short-reads.md) is harmless too, and gets no signature. A write into padding is not, since a later read may follow it.

**Failed attempts.** For K15, we excused any overrun of a heap block that the C library's spare bytes would absorb. Its case passed, but short overruns were no longer found, and 21 other tests of the compiler failed. For K22, `makecontext` ran each coroutine on a larger stack of the runtime's. Its case passed, but `a_coroutine_copies_its_stack`, a correct program, crashed even while dormant. Nothing says when to free such a stack, either.

The case for K22 also overflows while dormant, probably because a function that can resume has its padding from the start.

**Test.** The tests in `crates/native/compiler/tests/compiler/known_bugs.rs` that name K15 and K22.
