# A server whose sidecar was killed got no more signatures or revocations

Ids: sidecar-1. Fixed. Ids: sidecar-2. Partly fixed, with an expected failure beside the tests below.

**How it showed.** After SIGKILL to its sidecar, a server kept the signatures that it had. It let a newly confirmed exploit through, and went on blocking a revoked one, until it was restarted.

**Cause.** The sidecar held the only writable mapping of the server's sealed table. Once a file is sealed, such a mapping can only be inherited.

**Fix.** The sidecar forks an idle *standby*, and whichever of the two survives the other forks a new one. They share the last table, which a successor needs if its agent has lost its disk,
and the counts that the agent has been told. The standby's name has no "cordon" in it, so killing all of Cordon by name spares it.

At first we built only that. The objections to the other options are reasoning.

| Option | Against |
|---|---|
| A parent that restarts the sidecar | Nothing replaces the parent, so two kills, however far apart, bring the bug back |
| No seal. The agent keeps the table's descriptor, and starts a new sidecar | That sidecar is in the agent's unit, and dies with it at the next ordinary restart. Any client of the socket could make the agent start processes |
| The server notices, and starts a new sidecar | A worker that has dropped its privileges or changed its root cannot reach the agent, and seccomp may kill it for trying |
| The server notices, and exits so that it is restarted | It loses whatever it keeps in memory |

**Both at once (sidecar-2).** If both get SIGKILL before either has forked again, nothing can write the table. They used to share a command line, a process group and a session, so one kill by pattern did that. Now it takes both ids, or `killall` with the program's path.

The server now starts a new sidecar itself, with a new table and mailbox, which it maps over the old. It passes on its last table, so an agent with an empty disk disarms nothing.

| Option | Verdict |
|---|---|
| The agent holds the files, and takes over | `killall` by path kills the agent too |
| The files have names in the agent's folder, so that any later agent can take over | It would reach confined workers. But a named file cannot be sealed, a container gets the folder read-only, and a server may start before the folder exists |
| The server replaces a lone sidecar, and the standby is deleted | One kill would again cut off nginx's workers, which cannot reach the socket |
| **The server replaces both** | Built. The seal stays, and the command is in the sealed table, so a worker cannot choose what its master runs |

- Noticing costs nothing. The sidecar's id is a robust futex in the upper half of the generation, which each input compares already, and the kernel marks it at the sidecar's death. The standby has a word too.
- The input waits for the new sidecar, and so up to 1 s for a stuck agent. An idle server is missing from the status until its next input. Counts and reports that the old sidecar had not sent are lost.
- Each process of a server gets its own sidecar. One that is about to fork gets it first, so reloading nginx links its new workers.
- A process with a new root or seccomp filter does not try. The path could name another program, and the filter could kill it. When we let it try, the tests' confined server died at its next input.

**The limit.** No design survives every set of kills. A worker may have no path, no privilege and a filter on its system calls, so it can neither start a helper nor find one. It may have started before any agent, in namespaces where
the two can write no common file. An unprivileged agent cannot reach into it. So only processes that were given a way in at its start can tell it anything, and those can all be killed.
More of them would only change the number. The server must then run on with what it knows, or end and lose its memory. It runs on.
The agent logs `lost a server's sidecar`, and the server leaves `servers` in the status.

The tests are `a_killed_sidecar_is_replaced_and_so_is_a_killed_standby`, `a_sidecar_that_is_killed_together_with_its_standby_is_replaced` and `a_server_that_may_start_no_process_keeps_its_signatures_without_a_sidecar`, in `crates/tools/cordon/tests/sidecar`. [Arming a running server](../decisions/arming.md) explains the design.
