# A crash for want of a variable or a file is judged wrongly

Ids: verdict-140, verdict-141. Fixed.

**Found by** following the leads of an independent attack on the sandbox.

**How it showed.** A harmless request had a fault if it used 40 missing variables in turn, missed a file after 300 other misses, or ran `strchr(getenv("BACK_END"), ':') + 1` (verdict-140). A real null pointer, for a variable that the client names, was no fault (verdict-141).

**Cause.** Only 16 variables were given, and only 256 misses were kept. A variable did not count if its stand-in led to another crash. Nothing asked who had named a variable.

**Fix.** On [the full machine](../decisions/full-machine.md) every variable is set, except one with a made-up name. The first miss of each kind is always kept.

**Test.** `a_crash_proves_nothing_however_many_things_are_missing_and_however_short_their_names` and `a_fault_is_real_if_the_client_can_name_something_that_no_machine_has`.
