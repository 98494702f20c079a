"""An ended server's attack is counted once, though both its own sidecar and the next could report it.

Trigger: the server ends and is started again while the agent is down. The agent is back before the old sidecar ends.
Control: the new server's attack is logged.
Without the lock on the old sidecar's file: the old server's attack is logged twice.
"""

from rig.names import NAME, TOWN, helpers, names_fleet
from rig.program import wait_for
from rig.servers import Server, armed_server
from rig.verdict import expect, fixed_bug


@fixed_bug("clients-5")
def case():
    fleet, folder = names_fleet()
    fleet.confirm(NAME)
    fleet.confirm(TOWN)
    host = fleet.split()[1][1]
    ended = armed_server(host, folder)
    host.stop()
    earlier, old = len(host.said()), set(helpers())
    assert not ended.serves(NAME)
    ended.process.kill()
    ended.process.wait()
    server = Server(host, folder)
    host.start()
    wait_for(lambda: not old & set(helpers()))
    wait_for(lambda: not server.serves(TOWN))
    wait_for(lambda: "do_TOWN" in host.said()[earlier:])
    # A third server would find whatever is left.
    assert not Server(host, folder).serves(b"TOWN " + b"y" * 12)
    wait_for(lambda: host.said()[earlier:].count("do_TOWN") == 2)
    expect(host.said()[earlier:].count("do_NAME") == 1, "the ended server's attack is logged once")
