# A server starts unarmed after a reboot

Ids: sidecar-3. Fixed.

**How it showed.** The audit killed a host's agent and server, emptied the folder of saved tables as a reboot empties `/run`, and started the server as soon as the agent answered. Its first requests were confirmed exploits, and they passed.

**Cause.** `cordon run` started the server on the agent's first table. That of an agent which has not yet loaded the service's build, or caught up, is empty or old.

**Fix.** The start waits about 5 s, the deadline for catching up, for a table that is not provisional. If none comes, the server starts with a warning, since a fleet with no quorum must not keep it down.

**A server that starts before its agent** had no table and nobody to wait for. The agent's `data` is closed to the server's user, so the tables need a lasting folder of their own.

| Option | Verdict |
|---|---|
| Wait for the agent's socket | It delays every start on a machine with no agent, and fails if the agent is late |
| The sidecar keeps its own copy | It misses a revocation that comes while the server is down, and a compromised server could rewrite it |
| The program maps a socket in `/run` to a folder in `/var/lib` | Only the package can make that folder, so any other agent would lose its tables |
| **The package links the folder to the disk, through `tmpfiles.d`** | The link is there before any service starts. A socket on a disk already has a lasting folder |

**A lasting table can be stale for longer.** Servers used to hear of a revocation up to 100 ms before the file, which was never synced. Now the file is synced first, and a revocation or an override waits up to 500 ms for that.
A new signature waits only if it comes in that time. If the file cannot be replaced, as on a full disk, it is deleted. A host that lacked one of the service's modules never put a revocation in the file, and now does.
The tests are `servers/reboots.rs` and `transcripts/package.md`.

**A disk that takes neither a write nor a deletion** keeps the old table, and running servers must get the revocation all the same. So while the saved table is behind, the agent keeps a note in `SOCKET.unsaved`, which is in memory under `/run`.
A thread of its own writes it, since the one that saves may hang. A note can only lift, so a stale one cannot block anything. The test is `a_revocation_that_could_not_be_saved_holds_in_a_new_server`.

**The bound.** If that host then reboots, nothing on it has changed since before the revocation. No design can tell it from a host that was off at the time, and both enforce the old table until their agent has caught up.
The API's `check` and status do not wait for either file, so they can show a revocation for 100 ms before it is safe from a crash.
