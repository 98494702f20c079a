# A slow reload put a cleared override back

Ids: agent-20. Fixed.

**How it showed.** `cordon override --clear` returned, and the host then allowed an attack again.

**Cause.** Two calls of `/v1/reload` on different threads read the file and applied it with no lock. The guarded service can make that call too.

**Fix.** Reloads run one at a time, from the read until the override is applied.

**Test.** `testing/known-bugs/cases/api/reload_restores_override.py`.

**Cost.** Reloads wait for each other.
