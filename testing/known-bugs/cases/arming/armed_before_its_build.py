"""A server answers signed attacks until its host has fetched and loaded the whole of its build.

Trigger: a service is enrolled and gets a signature while one host cannot finish loading its build.
Control: that host says that it lacks the build.
Before the fix: a server that starts there answers the attack.
"""

from rig.fleet import LabFleet
from rig.names import NAME, SOURCE, TOWN, signatures
from rig.program import wait_for
from rig.servers import Server, command_server
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("stress-640")
def case():
    fleet, folder = LabFleet(), command_server("names", SOURCE)
    host = fleet.split()[1][1]
    _loading = host.hold_up_module(folder)
    host.stop()
    fleet.command("enrol", folder)
    fleet.confirm(NAME, "names")
    host.start()
    host.service = "names"
    server = Server(host, folder)
    is_armed = eventually(lambda: signatures(host) == [1])
    wait_for(lambda: host.status().get("not_ready_because") == "no_module")
    expect(is_armed and not server.serves(NAME), "the server is armed")
    assert server.serves(TOWN)
