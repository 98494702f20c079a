"""A command expires although the committee works, if a member that its quorum needs has a fast clock.

Trigger: one member is down, and another's clock is two days ahead.
Control: the committee confirms an attack, and saves a command whose `command_lifetime` is three days.
Before the fix: with the default lifetime, the command expires.
"""

from rig.fleet import FoundedFleet
from rig.program import summary, wrong_clock
from rig.services import bug
from rig.verdict import expect, fixed_bug, say


@fixed_bug("operator-9")
def case():
    fleet = FoundedFleet()
    down, fast, *_ = fleet.split()[0]
    fast.kill()
    fast.start(env=wrong_clock(2))
    fleet.settle()
    down.kill()
    fleet.confirm(bug(1))
    (fleet.folder / "patient.toml").write_text('command_lifetime = "3d"\n' + fleet.config.read_text())
    fleet.command("observe", "toy", "off", by="patient")
    done = fleet.attempt("observe", "toy", "off")
    say(summary(done))
    expect(done.returncode == 0, "a command is saved while the committee works")
