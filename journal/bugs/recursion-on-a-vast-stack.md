# Endless recursion gets no signature in a server with a very large stack

Ids: verdict-66. Open.

**Who found it.** An independent attack on the sandbox's fixes.

**How it showed.** With a limit of 64 MiB the recursion is signed. With 128 MiB it was over the budget for the tester, and signed in one later run. With 256 MiB the replay abstains. Release 0.2.0 signed all three.

**Cause.** A replay now [has the stack that its server asks for](stack-limit-ignored.md), up to 128 MiB, and filling that takes about its whole budget.

**Why it is open.** A larger stack would only run out of time. Signing at a smaller depth, as 0.2.0 did, signs legitimate deep requests, and a false signature is the worse bug. A fix needs a budget that grows with the stack, which all hosts must agree on. That was not attempted.

**Test.** `an_endless_recursion_is_a_fault_however_large_the_stack`, an expected failure.
