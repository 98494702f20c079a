"""`cordon approve` reports success for a command that another operator's approval had already put in force.

Trigger: Carol reads the log, and is then held up, because her copy of the draft is a pipe. Bob approves it meanwhile.
Control: Bob's approval takes effect.
Before the fix: Carol's command exits with 0, as if her approval had counted.
"""

import os

from rig.fleet import FoundedFleet
from rig.program import WORK, spawn
from rig.verdict import expect, fixed_bug, say


@fixed_bug("operator-55")
def case():
    fleet = FoundedFleet()
    fleet.add_operator("carol")
    fleet.add_bob()
    draft, pipe = fleet.draft("observe", "toy", "on"), WORK / "pipe"
    contents = draft.read_bytes()
    os.mkfifo(pipe)
    carol = spawn("approve", pipe, "--config", fleet.folder / "carol.toml")
    with pipe.open("wb") as copy:
        fleet.command("approve", draft, by="bob")
        copy.write(contents)
    has_failed = carol.wait() != 0
    say(carol.said())
    expect(has_failed and "has taken effect already" in carol.said(), "Carol is told that the command took effect")
