# A package upgrade left the old proxies running

Ids: operator-45. Fixed.

**How it showed.** The package restarted only the agent, so a fix to the proxy had no effect until the next boot.

**Cause.** Its script named only the agent's unit.

**Fix.** It restarts every running instance of `cordon-proxy@` too.

**Test.** [`package.md`](../../crates/tools/cordon/tests/transcripts/package.md), among the transcripts. It runs no systemd, so no real unit is restarted.

**Cost.** An upgrade closes the connections that the proxies hold.
