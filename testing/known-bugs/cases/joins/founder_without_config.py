"""A founder that has lost its `agent.toml` waits half an hour for a `cordon init` that has ended.

Trigger: after the founding, two founders lose that file, and run their founding commands again. One has moved since.
Control: the command succeeds while the file is there.
Before the fix: both wait until their timeout, and then blame `cordon init`.
"""

from rig.fleet import FoundedFleet
from rig.program import summary, wait_for
from rig.verdict import expect, fixed_bug, say


@fixed_bug("operator-49")
def case():
    fleet = FoundedFleet()
    token = fleet.command("token", "create", "--datacenter", "home", "--uses", 10).strip()
    stayed, moved, *_ = fleet.split()[1]
    elsewhere = "127.9.9.9:7500"

    def found_again(host, address=None):
        say(summary(done := fleet.found_again(host, "--timeout", "60s", address=address)))
        return done

    assert found_again(stayed).returncode == 0
    moved.stop()
    assert fleet.join(token, int(moved.name[1:]), address=elsewhere).returncode == 0
    # `cordon init` deletes this file as it ends.
    wait_for(lambda: not (fleet.folder / "home.token").exists())
    config = stayed.config.read_text()
    stayed.config.unlink()
    moved.config.unlink()
    expect("another name or address" in found_again(stayed, elsewhere).stderr, "another address is refused")
    expect(found_again(stayed).returncode == 0 and stayed.config.read_text() == config, "the file is written again")
    expect("moved since the founding" in found_again(moved).stderr, "the host that has moved is told so")
