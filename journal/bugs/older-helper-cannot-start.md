# A program of 0.2.0 exited with 126 if a new server ran it through a shell

Ids: clients-61. Fixed.

**Found by** an independent test of the fixes to arming.

**How it showed.** It said that it could not map the table.

**Cause.** Our first fix of [cc-8](executed-worker-is-unarmed.md) let descriptor 220 through without 221, and the older runtime needs both.

**Fix.** The copy that every program inherits has a number of its own, 222.

**Test.** `threads_that_spawn_at_once_pass_the_mailbox_to_every_worker_and_to_nothing_else`, in `crates/tools/cordon/tests/sidecar`.
