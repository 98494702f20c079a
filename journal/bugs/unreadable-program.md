# A read error on a page of its own program killed the agent

Ids: agent-38. Fixed. Ids: K40. Open.

**How it showed.** An agent ran from a loop device, which then failed every read. Once the kernel had dropped the program's pages, the agent died of SIGBUS, so its services had no guard.

**Cause.** The program and its libraries are mapped files, as [the code cache's were](mapped-module.md).

**Fix.** `cordon agent` begins by locking what it has mapped, and the package's unit allows that.
Agents that take their faults from the lab lock nothing, since thousands of them would each need page tables for the whole program.

**The argument, checked.** It holds only as a matter of policy. A copy in a memfd would work, so the limit is that Cordon obeys an administrator who forbids copies of code.

**Test.** `testing/known-bugs/run agent-38`. `program_stays_in_memory.py` gates CI. `disk_fails_every_read.py` does not, because it needs a loop device.

**Cost.** The program's pages, about 40 MB in a debug build, stay in memory, once on each machine. Each agent's own memory grew from 1.41 to 1.57 MB, with 300 hosts of `cordon lab up`.

**An agent that may not lock** could still be killed. It now has the kernel give it its own copy of each page, as a write would, which needs no privilege. That costs each such agent the size of the program, so the hosts that `cordon lab` starts do without.
[`unlocked_program_fails.py`](../../testing/known-bugs/cases/disks/unlocked_program_fails.py) has the failing device.

**The limit.** A page of code is safe from its disk only if it is locked, or is a copy that the process wrote. An administrator can forbid both, though the package's unit forbids neither, and then no design that obeys that can do better.
Running a copy from a memfd would get round the policy, so we do not. The bound is that such an agent guards as usual, and warns at its start, which `program_stays_in_memory.py` holds.
