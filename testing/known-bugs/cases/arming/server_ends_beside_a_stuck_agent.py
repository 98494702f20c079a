"""A server stops an attack while its agent is stuck. The agent is later killed, and started again.

Trigger: the server ends before that.
Control: another server, which runs on, has its attack logged.
Expected failure: the ended server's attack is never logged, though its service runs again.
"""

import signal

from rig.names import NAME, TOWN, helpers, names_fleet
from rig.program import wait_for
from rig.servers import Server, armed_server
from rig.verdict import eventually, expect, open_bug


@open_bug("clients-381")
def case():
    fleet, folder = names_fleet()
    fleet.confirm(NAME)
    fleet.confirm(TOWN)
    host = fleet.split()[1][1]
    ended = armed_server(host, folder)
    host.signal(signal.SIGSTOP)
    earlier = len(host.said())
    assert not ended.serves(NAME)
    ended.process.terminate()
    wait_for(lambda: not helpers())
    assert not Server(host, folder).serves(TOWN)
    host.kill()
    host.start()
    wait_for(lambda: "do_TOWN" in host.said()[earlier:])
    expect(eventually(lambda: "do_NAME" in host.said()[earlier:]), "the ended server's attack is logged")
