"""Retiring a service takes its blocks off the dashboard, and its entries out of the records of attacks.

Trigger: a server stops an attack, and its service is then retired and enrolled again.
Control: before that, the dashboard counts the blocks, and `cordon explain ID` names the entry.
Before the fix: the dashboard counts no blocks, though no agent has restarted, and the record names no entry.
"""

import json
import re
from contextlib import suppress
from urllib.request import urlopen

from rig.fleet import FoundedFleet
from rig.program import spawn, wait_for
from rig.servers import armed_server
from rig.verdict import expect, fixed_bug
from rig.versions import app, overrun, sign


def dashboard():
    with suppress(OSError):
        return json.load(urlopen("http://127.0.0.1:7480/state")) or {}
    return {}


@fixed_bug("tools-223")
def case():
    fleet = FoundedFleet(service=app(1))
    spawn("dashboard", "--config", fleet.config)
    events = spawn("events", "--config", fleet.config)
    wait_for(lambda: "following" in events.said())
    entry = sign(fleet, overrun("A"))
    assert not armed_server(fleet.hosts[0], fleet.service).serves(overrun("A"))
    attack = wait_for(lambda: re.search(r", id (\S+)\n", events.said()))[1]
    assert f", entry {entry}," in fleet.command("explain", attack)
    wait_for(lambda: dashboard().get("blocks", 0) >= 2)

    fleet.command("retire", "app", "--force")
    fleet.command("enrol", fleet.service)
    height = fleet.query("status")["height"]
    page = wait_for(lambda: (it := dashboard()).get("log") and max(row["index"] for row in it["log"]) >= height and it)
    expect(page["blocks"] >= 2, "the dashboard counts blocks since each agent started")
    expect(f", entry {entry}," in fleet.command("explain", attack), "the record is shown as it was")
