"""Detectors that wait for a confirmation take all of the API's connections, so checks are late.

Trigger: the committee has no quorum, and more detectors call than the API has connections. Then a guard's client calls.
Control: that client's exploit is blocked, and the host keeps the detection.
Before the fix: the client is let in only after the first detectors have waited their 4 s.
"""

import resource
import socket
import time

from rig.fleet import LabFleet
from rig.program import background, timed
from rig.services import bug
from rig.verdict import expect, fixed_bug, say

CLIENT_WAITS = 2


@fixed_bug("agent-70", alone=True)
def case():
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    fleet = LabFleet()
    fleet.confirm(bug(1))
    members, (host, *_) = fleet.split()
    for member in members[:2]:
        member.kill()
    assert host.detect(bug(2))[1]["kept"]
    # These stand for the idle pools of the host's other clients, which a burst leaves behind.
    idle = [socket.socket(socket.AF_UNIX) for _ in range(512)]
    for connection in idle:
        connection.connect(host.api)
    for _ in range(400):
        background(host.detect, bug(2))
        time.sleep(0.002)
    answers = []
    say(took := timed(lambda: answers.append(host.blocks(bug(1)))))
    assert answers == [True]
    expect(took < CLIENT_WAITS, "a check is answered before its client would give up")
