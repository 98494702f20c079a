# A detector's reports can be lost while the committee is paused

Ids: servers-11. Fixed.

**How it shows.** With the members frozen, a detector was attacked with six bugs, 0.5 s apart. Only four got a signature. The same happens with no pause, if the six come within a few milliseconds.
The audit's overloaded fleet of servers lost 18 first attacks.

**Cause.** A server had four slots for reports (`REPORTS` in the sidecar's `layout.rs`), and a fault that finds none free is not reported.
The agent takes them one at a time, and each kept its turn while it waited up to 4 s for its confirmation (`servers/reports.rs`).

**Fix.** A report gives up its turn once it has been replayed, and up to 32 wait for their confirmations side by side. Each keeps its slot meanwhile, so an agent that is killed is sent it again.
A server has 32 slots. They take memory only while they are full, which is about 6 MB each at most, but their sparse file is now just over 1 GB, which `ulimit -f` must allow.

**The bound.** A 33rd new fault, while 32 are unanswered, is reported only when it recurs.

**Tests.** `testing/known-bugs/cases/detections/attacks_during_a_pause.py`, and the sidecar's `thirty_faults_that_come_before_any_answer_are_all_reported`.
