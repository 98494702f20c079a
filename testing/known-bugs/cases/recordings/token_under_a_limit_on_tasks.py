"""Tokens that a fault does not need leave a host whose limit on tasks has room for one replay, but not for several.

Trigger: the agent's user may have 64 tasks, a request takes 32 threads, and the attack needs 40 words among 40 tokens.
Control: with room for 1,000 tasks, no token is in the evidence.
Expected failure: some are.
"""

import os

from rig.task_limit import ATTACK, LimitedDetector
from rig.verdict import expect, fixed_bug


def leaks(tasks):
    detector = LimitedDetector(f"tasks{tasks}", user=61402, tasks=tasks)
    assert not detector.server.serves(ATTACK) and detector.signs(1)
    evidence = detector.evidence()
    detector.fleet.stop()
    assert b"opt39x" in evidence
    return b"SECRET" in evidence


@fixed_bug("verdict-402", alone=True, needs=["libssl-dev", "openssl"])
def case():
    assert len(os.sched_getaffinity(0)) >= 4, "fewer cores play too few replays at once"
    assert not leaks(1000)
    expect(not leaks(64), "no token is in the evidence")
