"""An operator gets a fleet that f failures outside the committee can stop, without being told.

Trigger: `cordon host leave` is run in a fleet of 5f+2.
Control: nothing is said of a fleet of 5f+2.
Before the fix: neither the command nor `cordon status` say anything.
"""

from rig.fleet import FoundedFleet
from rig.verdict import expect, fixed_bug


@fixed_bug("operator-60")
def case():
    fleet = FoundedFleet(hosts=7)
    leaver = fleet.split()[1][0]
    assert "NO ROOM" not in fleet.attempt("status").stdout
    done = fleet.attempt("host", "leave", leaver.name)
    expect(done.returncode == 0 and "7 hosts survive any 1" in done.stderr, "the seventh host is not removed unawares")
    expect("NO ROOM" in fleet.attempt("status").stdout, "the status says that the fleet has no room")
