# A detector's reports can be lost while the committee is paused

Ids: servers-11. Open.

**How it shows.** With the members frozen, a detector was attacked with six bugs, 0.5 s apart. Only four got a signature. The same happens with no pause, if the six come within a few milliseconds.
The audit's overloaded fleet of servers lost 18 first attacks.

**Cause.** A server has four slots for reports (`REPORTS` in the sidecar's `layout.rs`), and a fault that finds none free is not reported.
The agent takes them one at a time, and each keeps its turn while it waits up to 4 s for its confirmation (`servers/reports.rs`).

**Test.** `testing/known-bugs/cases/detections/attacks_during_a_pause.py`.
