# A read error on a page of its own program killed the agent

Ids: agent-38. Partly fixed.

**How it showed.** An agent ran from a loop device, which then failed every read. Once the kernel had dropped the program's pages, the agent died of SIGBUS, so its services had no guard.

**Cause.** The program and its libraries are mapped files, as [the code cache's were](mapped-module.md).

**Fix.** `cordon agent` begins by locking what it has mapped, and the package's unit allows that. An agent that may not lock so much says so in its log, and runs as before.
Agents that take their faults from the lab lock nothing, since thousands of them would each need page tables for the whole program.

**Test.** `testing/known-bugs/run agent-38`. `program_stays_in_memory.py` gates CI. `disk_fails_every_read.py` does not, because it needs a loop device.

**Cost.** The program's pages, about 40 MB in a debug build, stay in memory, once on each machine. Each agent's own memory grew from 1.41 to 1.57 MB, with 300 hosts of `cordon lab up`.

**Still open.** Such an error can still kill an agent that may not lock its program.
[`unlocked_program_fails.py`](../../testing/known-bugs/cases/disks/unlocked_program_fails.py) shows that, and is expected to fail. It does not gate CI. It needs a loop device.
