"""A command gives up on a module if the hosts are silent for a moment.

Trigger: the command has no copy of the module, and its requests for that are lost until it has asked each host.
Control: without the loss, it explains the attack.
Before the fix: it fails with "no host that answers has the module".
"""

import re
import shutil
import subprocess
import tomllib

from rig.fleet import FoundedFleet
from rig.network import filter_input, heal
from rig.program import WORK, spawn, wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug

# The UDP header, the link's header and tag, the kind of frame, and `WantModule` for the first chunk.
REQUEST_BYTES = 8 + 33 + 1 + 34
REQUESTS_PER_HOST = 3


def requests():
    rules = subprocess.run(["nft", "list", "ruleset"], capture_output=True, text=True, check=True).stdout
    return int(re.search(r"packets (\d+)", rules)[1])


@fixed_bug("agent-21", needs=["nftables"])
def case():
    fleet, request = FoundedFleet(hosts=6), WORK / "request"
    request.write_bytes(bug(1))
    fleet.confirm(bug(1))
    config = tomllib.loads(fleet.config.read_text())
    for folder in config["modules"]:
        shutil.rmtree(fleet.folder / folder)
    assert "verdict: block" in fleet.command("explain", "toy", request)
    (module,) = (fleet.folder / config["cache"]).glob("*.module")
    module.unlink()
    filter_input(f"udp length {REQUEST_BYTES} counter drop;")
    explain = spawn("explain", "toy", request, "--config", fleet.config)
    wait_for(lambda: explain.poll() is not None or requests() > REQUESTS_PER_HOST * len(fleet.hosts))
    assert requests()
    heal()
    expect(explain.wait() == 0, "a command asks again for a module")
