# Two threads that spawned at once started unarmed workers

Ids: cc-9. Fixed.

**Found by** an independent test of the compiler and its runtime.

**How it showed.** With eight clients at once, workers served 83 of 1,000 confirmed exploits.

**Cause.** The wrapper cleared close-on-exec for the whole process, and set it again while another thread was about to spawn. Meanwhile any other program could inherit the mailbox.

**Fix.** Actions that run in the child let the table and the mailbox through.

**Test.** `threads_that_spawn_at_once_pass_the_mailbox_to_every_worker_and_to_nothing_else`, in `crates/tools/cordon/tests/sidecar`.
