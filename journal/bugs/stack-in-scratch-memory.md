# A replay could see bytes of an earlier request

Ids: servers-6. Fixed.

**How it showed.** Two hosts gave different verdicts for one input, after they had checked different requests.

**Cause.** Nothing stopped the module's stack at the scratch memory below it, which is never cleared.

**Fix.** The module tests its stack pointer whenever it moves it, and the replay ends as unchecked.

**Test.** `a_stack_that_fills_up_sees_nothing_of_an_earlier_request` in `crates/sandbox/tests/overflows.rs`.

**Cost.** One comparison for each move of the stack pointer.
