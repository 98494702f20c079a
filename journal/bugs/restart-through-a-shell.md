# A server that restarted itself through a shell came back unarmed

Ids: clients-28, clients-62, clients-63, clients-71. Fixed.

**Found by** an independent test of the clients and connectors, and then by one of our first fix.

**How it showed.** The same process served again, and let a confirmed exploit through. Nothing was logged.

**Cause.** The shell got neither the table nor the mailbox, so the sidecar took the server to have ended.

**Fix.** At first the table passed through the shell, and the new runtime started a new sidecar. A server that then confined itself got none (clients-62). A container's first process adopted it (clients-63), and it missed what had been saved meanwhile (clients-71).

So the sidecar now stays for as long as the process of `cordon run` has the table, and the new runtime opens its mailbox again. Meanwhile the server counts as having no signature. If a daemon leaves that process behind, the sidecar follows the daemon from its next round, which is within a second.

**Test.** `a_server_that_restarts_through_a_shell_keeps_its_sidecar` and `a_daemon_that_restarts_through_a_shell_and_confines_itself_keeps_its_sidecar`, in `crates/tools/cordon/tests/sidecar`.
