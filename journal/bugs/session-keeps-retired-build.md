# One idle session kept a retired build open for ever

Ids: agent-15. Fixed.

**How it showed.** After five upgrades, an agent with abandoned sessions had twice the descriptors, many of them of deleted files.

**Cause.** A session holds its program, and was evicted only when the sessions' memory was full.

**Fix.** When a program is unloaded, the sessions of every program that is no longer loaded are ended. One that is being checked at that moment goes at the next unload.

**Test.** `testing/known-bugs/cases/session_keeps_retired_build.py`.

**Cost.** None.
