# A stopped use after free that runs on is steered by the freed bytes

Ids: contain-10, K3. Open.

**Found by** a review of the design.

**How it showed.** After something that cannot be undone, a request may compare and follow a freed block's values, and unchecked code may read them whole. What it then does can reveal them.

**Cause.** That is [the remedy](freed-block-is-shown.md) that keeps the worker alive.

**Why it is open.** The alternatives end the worker, or [make up bytes](running-on-zeros.md), which was tried and was worse.

**Test.** The expected failure `no_branch_depends_on_a_freed_block`, in `containment/scenes.rs`.
