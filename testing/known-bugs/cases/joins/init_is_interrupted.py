"""An interrupted `cordon init` leaves the recovery folder unusable.

Trigger: a founder dies after it has applied, and the operator ends the wait for it.
Control: the other founders have joined.
Before the fix: the folder has only its key.
"""

from rig.fleet import founding_token
from rig.program import WORK, attempt, each, spawn, wait_for
from rig.verdict import expect, fixed_bug


def words(number):
    return "join", "-", "--dir", f"h{number}", "--name", f"h{number}", "--address", f"127.0.0.1:740{number}"


@fixed_bug("tools-35")
def case():
    init = spawn("init", "--listen", "127.0.0.1:7399", "--committee", 4, "--datacenter", "home=7")
    token = founding_token(init, WORK)
    with open(WORK / "home.token") as file:
        dead = spawn(*words(0), stdin=file)
    wait_for(lambda: "h0 has joined" in init.said())
    dead.kill()
    assert not any(each(lambda number: attempt(*words(number), input=token).returncode, range(1, 7)))
    init.kill()
    expect(all((WORK / "recovery" / name).exists() for name in ("roster", "operator.toml")), "the folder is whole")
