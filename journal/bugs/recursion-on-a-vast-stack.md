# Endless recursion gets no signature in a server with a very large stack

Ids: verdict-66. Partly fixed.

**Who found it.** An independent attack on the sandbox's fixes.

**How it showed.** With a limit of 64 MiB the recursion is signed. With 128 MiB it was over the budget for the tester, and signed in one later run. With 256 MiB the replay abstains. Release 0.2.0 signed all three.

**Cause.** A replay now [has the stack that its server asks for](stack-limit-ignored.md), at first up to 128 MiB, and filling that took about its whole budget.

**Fix.** A stack may have 1 GiB. What it uses beyond 8 MiB does not count as memory, and earns 8 ns for each byte. A build carries its own replay library, so a stored one needs `cordon upgrade`.

**What remains.** With a larger limit, or none, the replay abstains. Signing at a smaller depth, as 0.2.0 did, signs legitimate deep requests.

**Cost.** In such a server, one replay may take 1 GiB and 8.5 s more.

**Test.** `an_endless_recursion_is_a_fault_on_a_large_stack_within_the_usual_budget`. The expected failure is `an_endless_recursion_is_a_fault_however_large_the_stack`.
