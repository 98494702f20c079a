# The host's arithmetic was outside the budget

Ids: sandbox-9. Fixed.

**How it showed.** A 4 KB request that repeated `remainder(1e308, 3e-308)` held a thread for about 5 s.

**Cause.** The host computes such functions, and prints floating-point numbers, and a call cost one step whatever its operands.

**Fix.** The C library spends steps for them, according to the operands' exponents and the digits printed. The sessions' interpreter runs the same code, so it counts the same.

**Test.** `costly_operands_use_up_the_budget_and_ordinary_ones_do_not` in `crates/sandbox/tests/host_work.rs`.

**Cost.** A call of `pow`, `log` or the like takes at least 8 more steps, and at most about 2,000.
