# A loop that reads in one function and runs in the next serves the attack

Ids: undo-14, undo-60. Fixed.

**Found by** an independent test of containment, and an independent attack on the first fix.

**How it showed.** 849 of 912 signed overruns were answered.

**Cause.** The reader's return ended the client's ownership, so the request ran on before any search.

**The fix.** The search comes first whenever the checkpoint is a read, and a reply in the same turn renews the ownership. A run that will be undone skips `shutdown`, as it does `close`, so that it reaches the end of its turn.

**Test.** `a_loop_that_reads_in_another_function_drops_and_names_the_attacker`, in `containment/owners.c`. Also `containment/differential.rs`.
