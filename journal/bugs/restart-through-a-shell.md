# A server that restarted itself through a shell came back unarmed

Ids: clients-28. Fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** The same process served again, and let a confirmed exploit through. Nothing was logged.

**Cause.** The shell got neither the table nor the mailbox, so the sidecar took the server to have ended.

**Fix.** The table now passes through the shell. The new runtime enforces it, and starts a new sidecar once the old one has ended.

**Test.** `a_server_that_restarts_through_a_shell_stays_armed_and_is_linked_again`, in `crates/tools/cordon/tests/sidecar`.
