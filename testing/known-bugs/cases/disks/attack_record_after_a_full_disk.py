"""The record of an attack that was stopped while the disk was full is never saved.

Trigger: space is freed, and the agent is killed well over 2 s later.
Control: with no full disk, the record outlasts the same kill.
Without the fix: `cordon explain` no longer finds the record.
"""

import re
import subprocess
import time

from rig.fleet import LabFleet
from rig.program import spawn, wait_for
from rig.servers import armed_server
from rig.verdict import expect, fixed_bug
from rig.versions import app, overrun, sign


@fixed_bug("record-135", alone=True)
def case():
    folder = app(0)
    fleet = LabFleet(services=[folder])
    sign(fleet, overrun("A"))
    host = fleet.split()[1][0]
    host.stop()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m,mode=700", "none", host.data], check=True)
    host.start()
    fleet.settle()
    events = spawn("events", "--json", "--config", fleet.config)
    time.sleep(3)

    def keeps_record(filling):
        server, earlier = armed_server(host, folder), len(events.said())
        subprocess.run(["cp", filling, host.data / "filler"], stderr=subprocess.DEVNULL)
        assert not server.serves(overrun("A"))
        record = wait_for(lambda: re.search(r'"id":"([^"]+)"', events.said()[earlier:]))[1]
        time.sleep(3)
        (host.data / "filler").unlink()
        time.sleep(6)
        fleet.command("explain", record)
        host.restart()
        return fleet.attempt("explain", record).returncode == 0

    assert keeps_record("/dev/null")
    expect(keeps_record("/dev/zero"), "the record outlasts the kill")
