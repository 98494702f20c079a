# A request of three bytes could keep the guard busy for 17 seconds

Ids: sandbox-12. Fixed.

**How it showed.** A request made a tolerated read, compared the byte, and then touched 90 MB, a page at a time. It took the guard 17 s, where it took 80 ms without the read. One that recursed 20,000 calls deep took 3.8 s, and 13 ms without the read.

**Cause.** [The fix for sandbox-7](exploit-behind-one-value.md) replays such a request with each value of the byte, and bounded those replays only by giving each a 32nd of the budget. Recursion earns further steps in every replay, and touching a new page costs one step.

**Fix.** Each of those replays is charged for the steps that it really took, and for the stack and heap that it used. The first that costs more than twice its share ends the series.

**Test.** `a_request_that_is_costly_in_few_steps_is_not_replayed_with_every_value` in `crates/sandbox/tests/reads.rs`.

**Cost.** With the least budget, a request that compares an unknown byte is unchecked if it also allocates more than 4 to 8 MB, or takes more than 60,000 steps in a recursion. A new bug behind such a read is not held.
