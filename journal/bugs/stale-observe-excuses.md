# A host that was catching up excused a proxy by a mode that had since changed

Ids: agent-32. Fixed.

**How it showed.** A service only observed when a host stopped, and was then enforced. While the host caught up, a proxy with the wrong `--request` passed a confirmed exploit in spite of `--fail closed`. A proxy that fitted the service refused it.

**Cause.** [The fix for agent-24](override-and-wrong-kind.md) took the mode from the host's log, however old that was.

**Fix.** The mode excuses a request only once the host has caught up, as for any other check. A local override always does.

**Test.** `testing/known-bugs/cases/stale_observe_and_wrong_kind.py`.

**Cost.** None.
