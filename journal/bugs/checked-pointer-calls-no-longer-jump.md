# An armed parser overflows its stack if its handlers have the type of `strcpy`

Ids: cc-130. Fixed.

**Found by** an independent test of the fixes to the compiler. The fix for clients-140 brought it.

**How it shows.** A correct parser's handlers take two pointers, return one, and each ends by calling the next through a table. A dormant server parses a million letters. A detector drops that request, and so does a server that is armed for another bug.

**Cause.** `exposeIndirectCopies` compares such a call's target with two or more library functions, and each comparison adds a block after the call. `markJumps` runs next, and looks through only one block for the return. So the call is no longer a jump.

**Fix.** `markJumps` runs first. It keeps an ordinary call for targets outside compiled code, and only that call gets the comparisons.

**Test.** [`handlers_that_jump.py`](../../testing/known-bugs/cases/arming/handlers_that_jump.py).
