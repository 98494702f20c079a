# `cordon status --wait` passed an unhealthy fleet

Ids: operator-30. Fixed.

**How it showed.** With an override on one host, it printed "NOT HEALTHY" and exited with 0.

**Cause.** Its exit status said only whether the wait had ended, and it did not wait for a stalled log or rotation.

**Fix.** It waits for every problem that can end by itself. Without `--json` it then exits with 1 if the fleet is not healthy.

**Test.** [`wait_passes_unhealthy_fleet.py`](../../testing/known-bugs/cases/operators/wait_passes_unhealthy_fleet.py).

**Cost.** A script that must go on despite an override needs `--json`.
