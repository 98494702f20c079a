# A server whose sidecar was killed got no more signatures or revocations

Ids: sidecar-1. Fixed. Ids: sidecar-2. Open, with an expected failure beside the tests below.

**How it showed.** After SIGKILL to its sidecar, a server kept the signatures that it had. It let a newly confirmed exploit through, and went on blocking a revoked one, until it was restarted.

**Cause.** The sidecar held the only writable mapping of the server's sealed table. Once a file is sealed, such a mapping can only be inherited.

**Fix.** The sidecar forks an idle *standby*, and whichever of the two survives the other forks a new one. They share the last table, which a successor needs if its agent has lost its disk,
and the counts that the agent has been told. The standby's name has no "cordon" in it, so killing all of Cordon by name spares it.

We built only that. The objections to the other options are reasoning.

| Option | Against |
|---|---|
| A parent that restarts the sidecar | Nothing replaces the parent, so two kills, however far apart, bring the bug back |
| No seal. The agent keeps the table's descriptor, and starts a new sidecar | That sidecar is in the agent's unit, and dies with it at the next ordinary restart. Any client of the socket could make the agent start processes |
| The server notices, and starts a new sidecar | A worker that has dropped its privileges or changed its root cannot reach the agent, and seccomp may kill it for trying |
| The server notices, and exits so that it is restarted | It loses whatever it keeps in memory |

**The limit (sidecar-2).** If both get SIGKILL before either has forked again, nothing can write the table. They used to share a command line, a process group and a session, so one kill by pattern did that. Now it takes both ids, or `killall` with the program's path.

No design survives every set of kills. A worker may have no path, no privilege and a filter on its system calls, so it can neither start a helper nor find one. It may have started before any agent, in namespaces where
the two can write no common file. An unprivileged agent cannot reach into it. So only processes that were given a way in at its start can tell it anything, and those can all be killed.
More of them would only change the number. The server must then run on with what it knows, or end and lose its memory. It runs on.
The agent logs `lost a server's sidecar`, and the server leaves `servers` in the status.

The tests are `a_killed_sidecar_is_replaced_and_so_is_a_killed_standby` and `a_server_that_loses_its_sidecar_and_its_standby_at_once_keeps_its_signatures`, in `crates/tools/cordon/tests/sidecar`. [Arming a running server](../decisions/arming.md) explains the design.
