"""A stopping agent replays the input of each log line that is waiting, however long that takes.

Trigger: SIGTERM comes just after a request that is due a log line. The request is quick to check, but its replay for
the line never ends. It begins like dated evidence, and only the replay for the line takes that header off.
Control: the guard does find the request's faulting read.
Before the fix: the agent never exits.
"""

import signal

from rig.fleet import LabFleet
from rig.services import build_service
from rig.verdict import eventually, expect, fixed_bug

SOURCE = r"""
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
volatile long sink;
int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    char name[8], *line = memcpy(calloc(size + 1, 1), data, size);
    if (line[0] == 'N') sink = *strcpy(name, line); /* The planted bug. */
    if (size && line[size - 1] == 'Z') sink = ((volatile char *)malloc(8))[8];
    while (line[0] == 'Z') sink++;
    free(line);
    return 0;
}
"""
NO_BUDGET = "budget = { steps = 1_000_000_000_000_000, steps_per_byte = 0 }"
HEADER = b"\0cordon dated 1\n" + bytes(8)


@fixed_bug("agent-14")
def case():
    fleet = LabFleet(services=[build_service("peek", SOURCE, settings=NO_BUDGET)])
    fleet.confirm(b"N" + b"x" * 40)
    host = fleet.hosts[0]
    assert host.verdict(HEADER + b"Z")["reason"] == "faulting_read"
    host.signal(signal.SIGTERM)
    expect(eventually(lambda: not host.is_alive()), "the agent exits")
