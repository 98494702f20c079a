"""A replay is called clean although its host has refused it a thread, so a confirmed exploit is allowed.

Trigger: the agent's user may have 32 tasks, and the server answers `busy` unless it can make 32 threads.
Control: with room for 1,000 tasks, the exploit is blocked.
Expected failure: `check` allows it.
"""

from rig.task_limit import ATTACK, LimitedDetector
from rig.verdict import expect, fixed_bug


@fixed_bug("verdict-403", alone=True, needs=["libssl-dev", "openssl"])
def case():
    detector = LimitedDetector("threads", user=61403, tasks=1000)
    assert not detector.server.serves(ATTACK) and detector.signs(1)
    assert detector.host.verdict(ATTACK + b"one")["verdict"] == "block"
    detector.restart(tasks=32)
    reply = detector.host.verdict(ATTACK + b"two")
    expect(reply["verdict"] != "allow", f"the exploit is not allowed: {reply}")
