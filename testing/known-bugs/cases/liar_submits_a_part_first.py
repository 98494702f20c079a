"""A liar submits a part of an exploit as if it were whole, and an upgrade judges the bug by that part.

Trigger: the members get the first 64 KiB of an exploit of 300 KB, with no header, before they get its detector's evidence.
A witness can race the detector for that. Here the liar simply goes first. The new build has the bug only for requests of over 100 KB.
Control: another such exploit, which only its detector submits, is carried over two upgrades, of which the first keeps its trimmed evidence.
The second takes `--lift`.
Before the fix: the second upgrade calls the liar's bug fixed, and its exploit is allowed.
"""

from rig.fleet import FoundedFleet
from rig.program import each, wait_for
from rig.services import bug, changed_toy, replay
from rig.verdict import expect, fixed_bug


@fixed_bug("outside-26", gates=True)
def case():
    changes = [0], [1], [2, ("    sink = 2;", "    if (size < 100000) return 0;")]
    old, same, new = each(lambda it: changed_toy(*it, max_request_bytes=1 << 20), changes)
    fleet, (attack, control) = FoundedFleet(service=old), (bug(n).ljust(300_000, b".") for n in (1, 2))
    host, other, liar, *_ = fleet.split()[1]
    assert replay(new, attack)["faults"]
    assert liar.detect(attack[: 64 << 10])[0] == 202
    wait_for(lambda: host.check(attack).get("entry"))
    assert host.detect(attack)[0] == 200 and host.detect(control)[0] == 202
    wait_for(lambda: host.check(control).get("entry"))
    fleet.settle()
    fleet.command("upgrade", same)
    fleet.settle()
    assert other.blocks(attack) and other.blocks(control)

    entry, upgrade = other.check(attack)["entry"], fleet.attempt("upgrade", new)
    fleet.settle()
    expect(other.blocks(attack), "the exploit stays blocked")
    expect(f"entry {entry}: its evidence no longer works" in upgrade.stderr, "the upgrade says why it stops")
    expect(fleet.attempt("upgrade", new, "--force").returncode == 1, "`--force` does not lift the signature")
    fleet.command("upgrade", new, "--lift", entry)
    fleet.settle()
    assert other.blocks(control)
