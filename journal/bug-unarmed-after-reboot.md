# A server starts unarmed after a reboot

Ids: sidecar-3. Partly fixed.

**How it showed.** The audit killed a host's agent and server, emptied the folder of saved tables as a reboot empties `/run`, and started the server as soon as the agent answered. Its first requests were confirmed exploits, and they passed.

**Cause.** `cordon run` started the server on the agent's first table. That of an agent which has not yet loaded the service's build, or caught up, is empty or old.

**Fix.** The start waits about 5 s, the deadline for catching up, for a table that is not provisional. If none comes, the server starts with a warning, since a fleet with no quorum must not keep it down.

**What is left.** A server that starts before the agent's socket exists has no table and nobody to wait for. The agent's `data` is closed to the server's user, so the tables need a lasting folder of their own.
The test is `a_server_that_starts_before_its_agent_is_armed_after_a_reboot`.
