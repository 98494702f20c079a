"""A datacenter must get its seat back after each outage of a term, and not only after the first.

Trigger: two of four datacenters are down in turn, each until it has lost its seat.
Control: the first gets its seat back.
Before the fix: the second does not, so that another's loss would stop the committee.
"""

from rig.fleet import Fleet, FoundedFleet
from rig.host import Host
from rig.program import each, spawn, wait_for
from rig.services import bug, toy
from rig.verdict import eventually, expect, fixed_bug

DATACENTERS, HOSTS = 4, 12


class SpreadFleet(FoundedFleet):
    """Host n is in datacenter n modulo four."""

    def __init__(self):
        Fleet.__init__(self)
        self.service = toy()
        words = ["--operator", "alice", "--dir", self.folder, "--listen", f"{self.ip}:7399", "--committee", 4]
        words += ["--round-trip", "20ms", "--replace-after", "3s", "--checkpoint-every", 4, "--service", self.service]
        spawn("init", *words, *(f"--datacenter=dc{it}={HOSTS // DATACENTERS}" for it in range(DATACENTERS)))
        assert all(done.returncode == 0 for done in each(self.found, range(HOSTS), HOSTS))
        for number in range(HOSTS):
            self.start_host(number)
        self.settle()

    def found(self, number):
        file = self.folder / f"dc{number % DATACENTERS}.token"
        return self.join(wait_for(lambda: file.exists() and file.read_text().strip()), number)


def datacenter(host):
    return int(host.name[1:]) % DATACENTERS


def seated(fleet):
    return set(map(datacenter, fleet.split()[0]))


def outage(fleet, number):
    down = [host for host in fleet.hosts if datacenter(host) == number]
    each(Host.kill, down)
    wait_for(lambda: number not in seated(fleet))
    each(Host.start, down)


@fixed_bug("core-3")
def case():
    fleet = SpreadFleet()
    outage(fleet, 0)
    wait_for(lambda: len(seated(fleet)) == DATACENTERS)
    outage(fleet, 1)
    expect(eventually(lambda: len(seated(fleet)) == DATACENTERS), "the second datacenter gets its seat back")
    fleet.confirm(bug(1))
