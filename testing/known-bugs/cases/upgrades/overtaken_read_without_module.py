"""A detector's report of a faulting read is dropped if an upgrade overtakes it and the old module is gone.

Trigger: a host accepts the report while no other host runs. It is down during an upgrade, and loses its modules.
Control: a write that it accepted at the same time gets a signature on the new build.
Before the fix: the read gets none.
"""

from rig.fleet import FoundedFleet
from rig.program import each, wait_for
from rig.services import build_service
from rig.verdict import eventually, expect, fixed_bug

SOURCE = r"""
#include <stddef.h>
#include <stdint.h>
static volatile char written[16], read[16], next;
int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    if (size == 2 && data[0] == 'W') written[data[1]] = 1;
    if (size == 2 && data[0] == 'R') next = read[data[1]];
    return 0;
}
"""
WRITE, READ = b"W\x10", b"R\x10"


@fixed_bug("agent-19")
def case():
    old, new = each(lambda n: build_service("demo", SOURCE, benign=[b"hello" * (n + 1)], version=n), (0, 1))
    fleet = FoundedFleet(service=old)
    detector, other, *_ = fleet.split()[1]
    rest = [host for host in fleet.hosts if host is not detector]
    each(lambda host: host.kill(), rest)
    for request in (READ, WRITE):
        wait_for(lambda: detector.keeps(request))
    detector.kill()
    each(lambda host: host.start(), rest)
    fleet.settle()
    old_modules = [file for file in detector.home.glob("**/modules/*")]
    assert old_modules
    fleet.command("upgrade", new)
    fleet.command("retire", "demo", "--older")
    each(lambda file: file.unlink(), old_modules)
    detector.start()
    wait_for(lambda: other.blocks(WRITE))
    expect(eventually(lambda: other.blocks(READ)), "a read that a detector has reported gets a signature")
