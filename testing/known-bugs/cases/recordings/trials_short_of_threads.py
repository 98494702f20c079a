"""A host has threads for one or two of a search's trials, but not for all that it plays at once.

Trigger: the agent's user may have 100 tasks, a request takes 32 threads, and the attack needs 40 words among 40 tokens.
Control: the attack is signed, and its evidence has its words.
Before the fix: a trial that was refused a thread seemed to lack the fault, so its token stayed.
Unlike token_under_a_limit_on_tasks.py, it leaves the agent room to spare, and so need not run alone.
"""

from rig.task_limit import ATTACK, LimitedDetector
from rig.verdict import expect, fixed_bug


@fixed_bug("verdict-402", needs=["libssl-dev", "openssl"])
def case():
    detector = LimitedDetector("short", user=61412, tasks=100)
    assert not detector.server.serves(ATTACK) and detector.signs(1)
    evidence = detector.evidence()
    assert b"opt39x" in evidence
    expect(b"SECRET" not in evidence, "no token is in the evidence")
