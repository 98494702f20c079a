"""A stopping agent replays the input of each log line that is waiting, however long that takes.

Trigger: SIGTERM comes just after a request that is due a log line. The request is quick to check, but its replay for
the line never ends, because that one runs at the sandbox's fixed date.
Control: the guard does find the request's faulting read.
Before the fix: the agent never exits.
"""

import signal
import time

from rig.fleet import LabFleet
from rig.services import command_service
from rig.verdict import eventually, expect, fixed_bug

SOURCE = r"""
static void do_NAME(char *s) { char name[8]; sink = *strcpy(name, s); } /* The planted bug. */
static void do_PEEK(char *s) {
    sink = ((volatile char *)malloc(8))[8];
    while (labs(time(0) - atol(s)) > 3600) sink++;
}
"""
NO_BUDGET = "budget = { steps = 1_000_000_000_000_000, steps_per_byte = 0 }"


@fixed_bug("agent-14", gates=True)
def case():
    fleet = LabFleet(services=[command_service("peek", SOURCE, settings=NO_BUDGET)])
    fleet.confirm(b"NAME " + b"x" * 40)
    host = fleet.hosts[0]
    assert host.verdict(b"PEEK %d" % time.time())["reason"] == "faulting_read"
    host.signal(signal.SIGTERM)
    expect(eventually(lambda: not host.is_alive()), "the agent exits")
