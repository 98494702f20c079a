# `outcome` cannot see that a command is settled already

Ids: tools-17. Open.

An independent test of the operator's tools found it. The log had gained blocks since the command expired. An `outcome` that started afterwards waited, and exited with 3. Its message wrongly said that no block had been added, which is now corrected.

**Cause.** It counts blocks from its own start, since a command's id has no height.

**What would fix it.** The id must hold a height that members attested after the expiry. But a command usually expires because they do not answer, and an older height could call a command failed that still takes effect. Any other command settles the matter meanwhile.

**Test.** `testing/known-bugs/cases/operators/outcome_after_its_block.py`.
