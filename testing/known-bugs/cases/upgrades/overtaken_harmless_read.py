"""An upgrade turns a harmless read into a signature, and legitimate traffic is blocked on every host.

Trigger: a guard reports a request that has a real fault and a harmless over-read, and is cut off until an upgrade is over.
Control: the real fault gets a signature on the new build, and so does a read that a detector had reported.
Before the fix: the harmless read gets one too.
"""

from rig.fleet import FoundedFleet
from rig.program import each, wait_for
from rig.services import build_service
from rig.verdict import expect, fixed_bug, never

SOURCE = r"""
#include <stddef.h>
#include <stdint.h>
static volatile char a[16], b[16], c[16], d[16], next;
int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    if (size < 2) return 0;
    if (data[size - 1] == '\r') next = data[size];
    if (data[0] == 'A') a[data[1]] = 1;
    if (data[0] == 'B') b[data[1]] = 1;
    if (data[0] == 'C') c[data[1]] = 1;
    if (data[0] == 'C' || data[0] == 'D') next = d[data[1]];
    return 0;
}
"""
KNOWN, ATTACK, DETECTED, ONLY_THE_READ, LEGITIMATE = b"A\x10", b"B\x10\r", b"C\x10", b"D\x10", b"hello\r"


@fixed_bug("agent-3")
def case():
    old, new = each(lambda n: build_service("demo", SOURCE, benign=[b"hello" * (n + 1)], version=n), (0, 1))
    fleet = FoundedFleet(service=old)
    fleet.confirm(KNOWN)
    members, (guard, other, *_) = fleet.split()
    each(lambda member: member.kill(), members)
    wait_for(lambda: guard.keeps(DETECTED))
    guard.check(ATTACK, report=True)
    guard.stop()
    # Aggregators hold the inputs too, but only in memory.
    each(lambda host: host.kill(), fleet.running())
    each(lambda host: host.start(), [host for host in fleet.hosts if host is not guard])
    fleet.settle()
    fleet.command("upgrade", new)
    fleet.command("retire", "demo", "--older")
    guard.start()
    wait_for(lambda: all("entry" in other.check(request) for request in (ATTACK, DETECTED, ONLY_THE_READ)))
    expect(never(lambda: other.blocks(LEGITIMATE)), "a read that nobody reported gets no signature")
