# A server counts as armed by a table that is out of date

Ids: arming-640. Fixed.

**How it showed.** A tester stopped only the agent's `servers` thread, and later had it block on a log file's frozen disk. The host stayed ready, and its server passed two newly confirmed attacks. `cordon status` said that the fleet was healthy and that server armed.

**Cause.** The census compared a server's count of signatures with the last table that was sent to it, which the same thread makes.

**Fix.** The census makes the table that is due itself, once for each program, and a server is armed only if its own has all of that.

**Test.** `armed_by_a_stale_table.py`, in `testing/known-bugs/cases/arming`.

**Cost.** Each status query and each read of the metrics copies the table of every service that has a server on the host.
