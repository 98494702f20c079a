# A stopped use after free that runs on is steered by the freed bytes

Ids: contain-10, K3. Open.

**Found by** a review of the design.

**How it showed.** After something that cannot be undone, a request may compare and follow a freed block's values, and unchecked code may read them whole. What it then does can reveal them.

**Cause.** That is [the remedy](freed-block-is-shown.md) that keeps the worker alive.

**Failed attempts.** [Making up bytes](running-on-zeros.md) was worse. We also let only writes to a freed block go ahead (the commit "Try letting no read of a freed block go ahead"). Eleven other tests of containment failed, among them those for a second clean-up and for a job that reads a count and sends nothing. With no remedy left, each such attack ends the worker and drops its other clients, which we rank as worse than what a branch can reveal.

**Test.** The expected failure `no_branch_depends_on_a_freed_block`, in `containment/scenes.rs`.
