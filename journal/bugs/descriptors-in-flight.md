# A sandbox does not start while its user has many descriptors in flight

Ids: verdict-350, verdict-401. Fixed.

**Found by** a run of CI beside the demo's 2,000 hosts, as the same user.

**How it showed.** `cordon service build` failed with "the replay library cannot reach the supervisor: error 109". Without the demo, 2,335 builds of that server passed.

**Cause.** Linux counts a user's descriptors in flight across the machine, and refuses to send more once they exceed the sender's soft limit on open files. A sandbox's limit was 2,048. The supervisor had the same fault with a shell's usual 1,024.

**Fix.** Both now use the hard limit that Cordon was given, which the sandbox caps at 65,536. The replay library raises its own as it starts, and still uses only the numbers below 2,048, so hosts agree. The supervisor raises its own when a send is refused. A stored library keeps 2,048, so its build needs `cordon upgrade`.

Sending before the limit is lowered would not do, since each replay sends too. `pidfd_getfd` needs the right to trace, which containers and Yama often deny.

**A regression, verdict-401.** An independent test of the fix found that the kernel also compares the size of a `poll` with that limit, so hosts disagreed on one of 3,000 slots. Before, it failed on all, as did `F_DUPFD` to such a number, and the fault that followed counted. Both now follow the limit that the server sees. If it has raised that, they are refused calls, as is a send of its own that finds too many descriptors in flight.

**Cost.** An input that takes its replay over can hold more descriptors, for as long as its budget lasts.

**Test.** The cases `descriptors_in_flight.py` and `verdict_by_the_hosts_limit.py`.
