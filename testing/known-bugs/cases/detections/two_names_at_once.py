"""Detectors race two names of one bug, each of which covers the other.

Trigger: half of the ordinary hosts hand in a variant that overruns one array, as the rest hand in one for another.
Control: both variants pass before that, and a harmless request always does.
"""

from rig.fleet import FoundedFleet
from rig.program import each, wait_for
from rig.services import build_service
from rig.verdict import expect, fixed_bug, say

BUGS = 8
FILL = """
__attribute__((noinline)) static void fill%(n)d(volatile char *to, unsigned at) { to[at] = %(n)d; }
static void route%(n)d(unsigned way, unsigned at) {
    char first[16];
    char second[24];
    fill%(n)d(way ? second : first, at);
}
"""
HARNESS = """
int LLVMFuzzerTestOneInput(const unsigned char *data, unsigned long size) {
    static void (*const routes[])(unsigned, unsigned) = {%s};
    if (size == 3 && data[0] < sizeof routes / sizeof *routes) routes[data[0]](data[1], data[2]);
    return 0;
}
"""


@fixed_bug("W10")
def case():
    source = "".join(FILL % {"n": n} for n in range(BUGS)) + HARNESS % ", ".join(f"route{n}" for n in range(BUGS))
    fleet = FoundedFleet(12, service=build_service("names", source, benign=[bytes(3)]))
    detectors = fleet.split()[1]

    def verdicts(requests):
        fleet.settle()
        return {host.verdict(request)["verdict"] for host in fleet.hosts for request in requests}

    def race(number):
        variants = [bytes([number, 0, 16]), bytes([number, 1, 24])]
        assert "block" not in verdicts(variants)
        each(lambda host: wait_for(lambda: host.keeps(variants[detectors.index(host) % 2])), detectors)
        wait_for(lambda: all("entry" in host.check(variants[0]) for host in fleet.hosts))
        expect(verdicts(variants) == {"block"}, "every host blocks both variants")
        assert verdicts([bytes([number, 1, 16])]) == {"allow"}
        return variants

    for number, variants in enumerate([race(number) for number in range(BUGS)]):
        fleet.command("revoke", fleet.hosts[0].verdict(variants[number % 2])["entry"])
        expect(verdicts(variants) == {"allow"}, "one revocation lifts the bug under both names")
    say(f"{sum(entry['kind'] == 'signature' for entry in fleet.hosts[0].log())} entries for {BUGS} bugs")
