"""An operator gets a fleet that f failures can stop, without being told.

Trigger: `cordon init` is given 4f+2 hosts, and `cordon host leave` is run in a fleet of 5f+2.
Control: a fleet of 5f+2 hosts is founded, and --force removes one.
Before the fix: both commands go ahead, and `cordon status` says nothing.
"""

from rig.fleet import FoundedFleet
from rig.program import WORK, spawn, wait_for
from rig.verdict import expect, fixed_bug


@fixed_bug("operator-56", gates=True)
def case():
    folder = WORK / "small"
    init = spawn("init", "--dir", folder, "--listen", "127.0.0.1:7399", "--committee", 7, "--datacenter", "home=11")
    wait_for(lambda: init.poll() is not None or (folder / "home.token").exists())
    expect(init.poll() == 1 and "needs 12 hosts" in init.said(), "11 hosts with 7 seats are refused")

    fleet = FoundedFleet(hosts=7)
    leaver = fleet.split()[1][0]
    assert "NO ROOM" not in fleet.attempt("status").stdout
    done = fleet.attempt("host", "leave", leaver.name)
    expect(done.returncode == 1 and "it takes 7" in done.stderr, "the seventh host is not removed unawares")
    if done.returncode:
        fleet.command("host", "leave", leaver.name, "--force")
    expect("NO ROOM" in fleet.attempt("status").stdout, "the status says that the fleet has no room")
