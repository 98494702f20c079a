"""A host that has missed an upgrade must not tell a detector to drop an input.

Trigger: the host is down during an upgrade, and starts while it can reach nobody. Its detector has a variant that the new build's
partial fix misses, and a bug that only the new build has.
Control: once the host is ready it accepts both, and the fleet blocks them.
"""

import signal

from rig.fleet import LabFleet
from rig.program import wait_for
from rig.services import build_service
from rig.verdict import expect, fixed_bug

SOURCE = """
#include <stddef.h>
#include <stdint.h>
static volatile char a[16], b[16];
int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    if (size < 2) return 0;
    %s
    return 0;
}
"""
OLD = "if (data[0] == 'A') a[data[1]] = 1;"
NEW = "if (data[0] == 'A' && data[1] < 200) a[data[1]] = 1; if (data[0] == 'B') b[data[1]] = 1;"
CRASHES = [b"A\x20", b"B\x20"]


@fixed_bug("agent-2")
def case():
    old, new = (build_service("demo", SOURCE % body, version=n) for n, body in enumerate([OLD, NEW]))
    fleet = LabFleet(services=[old])
    host, witness, *_ = fleet.split()[1]
    fleet.confirm(b"A\xff")
    host.signal(signal.SIGTERM)
    wait_for(lambda: not host.is_alive())
    fleet.command("upgrade", new)

    others = fleet.running()
    for other in others:
        other.signal(signal.SIGSTOP)
    host.start()
    wait_for(lambda: host.blocks(b"A\xff"))
    codes = [host.detect(crash)[0] for crash in CRASHES]
    for other in others:
        other.signal(signal.SIGCONT)

    for crash in CRASHES:
        wait_for(lambda: host.is_ready() and host.detect(crash)[0] in (200, 202) and witness.blocks(crash))
    expect(set(codes) <= {202, 429}, f"a host that is catching up gives no final answer: {codes}")
