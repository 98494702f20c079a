"""`check` does not block a confirmed crash that only a machine with 1 TiB would be spared.

Trigger: `reserve SIZE` crashes if `/proc/meminfo` shows less than that, and the attack asks for 1,000 GB.
Control: the same crash is signed, and blocked, if the attack asks for 2,000 GB.
Expected failure: `check` answers `unchecked`.
"""

from rig.fleet import LabFleet
from rig.servers import command_server
from rig.verdict import expect, open_bug, say

SOURCE = r"""
static long kilobytes(void) {
    long total = 1 << 20;
    FILE *file = fopen("/proc/meminfo", "r");
    if (file) fscanf(file, "MemTotal: %ld", &total), fclose(file);
    return total;
}
void do_reserve(const char *text) {
    static long booked;
    long *volatile booking = atol(text) < kilobytes() ? &booked : NULL;
    *booking = atol(text); /* The planted bug. */
}
"""


@open_bug("verdict-191")
def case():
    fleet = LabFleet(services=[command_server("app", SOURCE)])
    host = fleet.split()[1][0]
    say(host.detect(b"reserve 1000000000"))
    fleet.confirm(b"reserve 2000000000")
    assert host.verdict(b"reserve 1000")["verdict"] == "allow"
    say(reply := host.verdict(b"reserve 1000000000"))
    expect(reply["verdict"] == "block", "the attack is blocked")
