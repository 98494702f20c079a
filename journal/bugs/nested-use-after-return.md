# A signed use after return passed two calls deeper in a recursion

Ids: cc-302. Fixed.

**Found by** a review of the fix for [rooms that exhaust a deep stack](rooms-exhaust-a-deep-stack.md), which had caused it.

**How it showed.** A parser kept a pointer to its token after returning, and `PARSE !` was signed. `PARSE ((!` then wrote to the dead token, and was answered. Before that fix, a request had to nest about 20 deep to pass.

**Cause.** A variable stays marked after its call returns only if the call ran below a gap, and only two calls of a recursion got one.

**Fix.** The next 30 calls get a gap of 1 KB each. Gaps of 2 to 4 KB were tried first, and made the corpus's `deep_recursion` overflow its stack again.

**What it does not reach.** A use is missed from the 33rd call on. It is also missed from the third on, if it is made inside the recursion by calls that cover the narrow gap.

**Test.** `testing/known-bugs/cases/servers/nested_use_after_return.py`.
