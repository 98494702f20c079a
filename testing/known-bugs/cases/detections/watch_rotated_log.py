"""`cordon watch` loses Suricata's alerts when its log is rotated.

Trigger: logrotate's `create`, with an alert that is written before Suricata reopens its log. Or its `copytruncate`,
while the agent is down and the watcher is holding an earlier alert.
Control: the alerts before and after the rotation are confirmed.
Before the fix: the alerts around the rotation never are.
"""

import base64
import json
import shutil
from contextlib import suppress
from pathlib import Path

from rig.fleet import FoundedFleet
from rig.program import WORK, spawn, wait_for, within
from rig.services import bug
from rig.verdict import eventually, expect, fixed_bug

FLOW = json.dumps({"event_type": "flow"}) + "\n"


def alert(number):
    return json.dumps({"event_type": "alert", "payload": base64.b64encode(bug(number)).decode()}) + "\n"


def append(path, text):
    with open(path, "a") as log:
        log.write(text)


def has_read(watcher, path):
    """Whether the watcher has this file open, and has read to its end."""
    with suppress(OSError):
        for link in Path(f"/proc/{watcher.pid}/fd").iterdir():
            if link.readlink() == path:
                return (
                    int(Path(f"/proc/{watcher.pid}/fdinfo/{link.name}").read_text().split()[1]) == path.stat().st_size
                )


@fixed_bug("proxy-4")
def case():
    (member, *_), (host, *_) = FoundedFleet().split()
    eve, old = WORK / "eve.json", WORK / "eve.json.1"
    eve.write_text(FLOW * 100 + alert(1))
    watcher = spawn("watch", "toy", "--eve", eve, "--api", host.api)
    wait_for(lambda: member.blocks(bug(1)))

    eve.rename(old)
    eve.touch()
    wait_for(lambda: has_read(watcher, eve))
    append(old, alert(2))
    append(eve, alert(3))
    wait_for(lambda: member.blocks(bug(3)))
    expect(eventually(lambda: member.blocks(bug(2))), "an alert between the rename and the reopening is submitted")

    host.kill()
    append(eve, alert(4))
    wait_for(lambda: has_read(watcher, eve))
    append(eve, alert(5))
    within(1, lambda: has_read(watcher, eve))
    shutil.copy(eve, old)
    eve.write_text(alert(6) + FLOW * 200 + alert(7))
    host.start()
    wait_for(lambda: member.blocks(bug(4)) and member.blocks(bug(7)))
    expect(eventually(lambda: member.blocks(bug(5))), "an alert from just before a truncation is submitted")
    expect(eventually(lambda: member.blocks(bug(6))), "an alert at the start of the truncated log is submitted")
