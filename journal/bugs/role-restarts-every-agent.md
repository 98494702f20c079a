# The Ansible role upgraded every agent at once

Ids: operator-44. Fixed.

**How it showed.** A play for several hosts installed a new package on them all, and waited for none. The package restarts the agent, so more than f members could be down together, and a bad package reached every host.

**Cause.** Only the restart for a changed setting was throttled, and that did not wait for the agent either.

**Fix.** If a running agent would be restarted, the role refuses a batch of more than `cordon_restarts_at_once` hosts. It then waits until the agent is ready, and ends the play if it is not.

**Test.** [`package.md`](../../crates/tools/cordon/tests/transcripts/package.md), among the transcripts. It runs no systemd, so no real unit is restarted.

**Cost.** A play that upgrades needs `serial`.
