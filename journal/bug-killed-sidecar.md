# A server whose sidecar is killed gets no more signatures or revocations

Ids: sidecar-1. Open.

If someone sends SIGKILL to a server's sidecar, the server keeps the signatures that it has, and hears of no change. It lets a newly
confirmed exploit through, and goes on blocking a revoked one, until it is restarted.

The sidecar blocks every other signal, and has a session of its own. The agent logs `lost a server's sidecar`, and the server leaves `servers` in the status.

The sidecar holds the only writable mapping of the server's sealed table, so nothing else can take its place. A parent that keeps the mapping and forks a new
sidecar would survive the death of one process, but not of both. It would also need the last table, which the child now keeps to itself. We have not built that.

The test is `known_bugs::a_killed_sidecar_is_replaced` in `crates/tools/cordon/tests/sidecar`. [Arming a running server](arming.md) explains the design.
