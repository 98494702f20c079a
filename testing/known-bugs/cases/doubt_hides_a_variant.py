"""An upgrade that stops for one entry calls another fixed, without asking the hosts, and advises `--force`.

Trigger: a liar submits a part of an exploit first, and a correct host then detects the whole. The new build has that bug
only for the whole. Another entry is in doubt, because the only host with the whole of its trimmed exploit is down.
Control: the upgrade stops, and names that other entry.
Before the fix: it says that the first bug is no longer tripped, and nothing else. `--force` then drops its signature.

The detector must answer within 0.4 s, so this does not gate CI.
"""

from rig.fleet import FoundedFleet
from rig.program import each, summary, wait_for
from rig.services import bug, changed_toy
from rig.verdict import expect, fixed_bug, say


@fixed_bug("operator-53")
def case():
    changes = [0], [1, ("    sink = 1;", "    if (size < 100000) return 0;")]
    old, new = each(lambda it: changed_toy(*it, max_request_bytes=1 << 20), changes)
    fleet, (attack, decoy) = FoundedFleet(service=old), (bug(n).ljust(300_000, b".") for n in (1, 2))
    liar, detector, *_ = fleet.split()[1]
    entry, doubtful = fleet.confirm(attack[: 64 << 10]), fleet.confirm(decoy)
    wait_for(lambda: detector.detect(attack)[0] == 200)
    liar.stop()
    say(summary(upgrade := fleet.attempt("upgrade", new)))
    assert upgrade.returncode and f"entry {doubtful}: its evidence may be trimmed" in upgrade.stderr
    expect(f"entry {entry}: its evidence no longer works" in upgrade.stderr, "it names all that --force would drop")
