"""A killed agent loses its newest records of attacks, and the counts that no operator has asked for.

Trigger: while `cordon events` is paused, a server stops an attack. Its agent is killed a second after it logs that.
Control: an earlier attack is printed, and so is one after the restart.
Before the fix: the attack before the kill is neither printed nor counted.
"""

import json
import signal
import time

from rig.names import NAME, TOWN, names_fleet
from rig.program import spawn, wait_for
from rig.servers import armed_server
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("K25", alone=True)
def case():
    fleet, folder = names_fleet()
    fleet.confirm(NAME)
    fleet.confirm(TOWN)
    host = fleet.split()[1][1]
    server, events = armed_server(host, folder), spawn("events", "--json", "--config", fleet.config)

    def printed(event, function):
        lines = [json.loads(it) for it in events.said().split("\n")[:-1] if it.startswith("{")]
        return sum((it["event"], it.get("function")) == (event, function) for it in lines)

    wait_for(lambda: "following" in events.said())
    assert not server.serves(NAME)
    wait_for(lambda: printed("attack", "do_NAME"))
    events.send_signal(signal.SIGSTOP)
    earlier = len(host.said())
    assert not server.serves(TOWN)
    wait_for(lambda: "do_TOWN" in host.said()[earlier:])
    time.sleep(1)
    host.restart()
    assert not server.serves(NAME)
    events.send_signal(signal.SIGCONT)
    wait_for(lambda: printed("attack", "do_NAME") == 2)
    is_kept = eventually(lambda: printed("attack", "do_TOWN") == printed("block", "do_TOWN") == 1)
    expect(is_kept, "the attack has its record and its count")
