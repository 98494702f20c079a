"""A host that is catching up gives its servers another override than the one that is in force.

Trigger: the agent restarts while the rest of the fleet is down, first with its log and then without.
Control: the first override lifts its entry.
Before the fix: a cleared entry stayed lifted, and with no log `--everything` lifted nothing.
"""

import shutil

from rig.names import NAME, TOWN, late_names_fleet, signatures
from rig.program import cordon, wait_for
from rig.servers import armed_server
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("clients-3", "clients-22")
def case():
    fleet, folder = late_names_fleet()
    town, name, host = fleet.confirm(TOWN), fleet.confirm(NAME), fleet.split()[1][0]
    server = armed_server(host, folder)
    host.stop()
    fleet.stop()
    host.start()
    wait_for(lambda: signatures(host) == [2])
    cordon("override", "--config", host.config, "--entry", town)
    wait_for(lambda: server.serves(TOWN))
    cordon("override", "--config", host.config, "--clear", "--entry", name)
    expect(eventually(lambda: not server.serves(TOWN)), "the entry that was cleared is enforced again")

    cordon("override", "--config", host.config, "--clear")
    wait_for(lambda: not server.serves(TOWN))
    host.stop()
    shutil.rmtree(host.data)
    host.start()
    wait_for(lambda: signatures(host) == [2])
    cordon("override", "--config", host.config, "--everything")
    expect(eventually(lambda: server.serves(TOWN)), "a host with no log obeys its override")
