"""A viewer's `cordon host leave` is refused, but stops the host from keeping detections.

Trigger: a viewer gives the command. The host is then cut off, and gets a detection.
Control: another host, which is cut off with it, answers `kept`.
Expected failure: the named host does not.
"""

from rig.fleet import FoundedFleet
from rig.network import cut
from rig.program import cordon, summary, wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug, say


@fixed_bug("core-140", needs=["nftables"])
def case():
    fleet = FoundedFleet()
    card = fleet.folder / "wall.card"
    card.write_text(cordon("keygen", "operator", fleet.folder / "wall.key"))
    fleet.command("operator", "add", "wall", "--card", card, "--viewer")
    (fleet.folder / "wall.toml").write_text(fleet.config.read_text().replace("alice.key", "wall.key"))
    fleet.settle()
    named, other, *_ = fleet.split()[1]
    done = fleet.attempt("host", "leave", named.name, by="wall")
    say(summary(done))
    assert done.returncode != 0
    cut([named, other])
    wait_for(lambda: other.keeps(bug(1)))
    expect(any(named.keeps(bug(2)) for _ in range(2)), "the host keeps a detection")
