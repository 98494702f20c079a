# A program crashed at its first wrapped call if the wrapper was in an archive

Ids: cc-300, cc-303. Fixed.

**Found by** a review of the fix for [wrappers in libraries](small-differences-while-dormant.md), which compared 264 builds with a plain compiler's.

**How it showed.** A program was linked by lld with `--wrap=read`, and `__wrap_read` was in an archive. The link succeeded, and the first `read` jumped to address 0. GNU ld did the same with objects from an earlier `cordon cc`. That fix had caused both (cc-300). With lld, `--wrap=malloc` crashed in 0.2.0 too (cc-303).

**Cause.** A weak reference takes nothing from an archive. The code that redirects a stand-in refers to the wrapper weakly, and lld makes a wrapper as weak as the runtime's own function.

**Fix.** `cordon cc` tells the linker to take such a wrapper, if one of the link's archives defines it. With lld, a wrapper that is defined nowhere still gives a crash, where a plain build gives a link error.

**Test.** `a_wrapper_is_taken_from_an_archive` in `crates/native/compiler/tests/compiler/builds.rs`.
