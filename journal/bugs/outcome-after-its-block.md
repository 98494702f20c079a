# `outcome` cannot see that a command is settled already

Ids: tools-17. Partly fixed.

An independent test of the operator's tools found it. The log had gained blocks since the command expired. An `outcome` that started afterwards waited, and exited with 3. Its message wrongly said that no block had been added, which is now corrected.

**Cause.** It counts blocks from its own start, since a command's id has no height.

**Fix.** A command that expires reads the log once more. If 2f+1 members attest to its height, the id ends with that, as in `-12h`, and `outcome` counts blocks from there. Ids without a height still work.

**What is left.** If no quorum answers at the expiry, the id has no height, since an older one could call a command failed that still takes effect. Blocks have no times, so nothing later can show that one came after the expiry. `outcome` then attests a height itself, and prints an id with it, so any later block settles the matter. Before, a block between two of its runs settled nothing.

The rest needs 2f+1 members to say that they have not voted at the next height. No message carries that, and adding one was not tried.

**Test.** `testing/known-bugs/cases/operators/outcome_after_its_block.py` and `outcome_is_asked_again.py`. The rest has an expected failure beside it, `outcome_after_an_outage.py`.
