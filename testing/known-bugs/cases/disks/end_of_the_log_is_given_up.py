"""The manual's steps for a lost end of the log lead to a working fleet with all that survived.

Trigger: every `data` is restored from a backup. The lost blocks had a checkpoint and a lift,
and the second time a handover.
Control: the backup has a signature.
"""

import re
import shutil

from rig.fleet import FoundedFleet
from rig.program import ROOT, each, summary, wait_for
from rig.services import bug
from rig.verdict import eventually, expect, fixed_bug, say

STEPS = (ROOT / "docs/recovery.md").read_text().split("## A lost end of the log")[1].split("\n## ")[0]


def give_up_the_end(fleet):
    each(lambda host: host.stop(), fleet.hosts)
    for host in fleet.hosts:
        shutil.rmtree(host.data)
        shutil.copytree(host.home / "backup", host.data)
        for name in re.findall(r"`keys/([\w*-]+)`", STEPS):
            each(lambda file: file.unlink(), list(host.keys.glob(name)))
    shutil.rmtree(fleet.folder / "cache", ignore_errors=True)
    each(lambda host: host.start(), fleet.hosts)


@fixed_bug("core-5", "tools-19")
def case():
    fleet = FoundedFleet(flags=["--checkpoint-every", 4])
    fleet.confirm(bug(1))
    members, (host, *_) = fleet.split()
    each(lambda it: (it.stop(), shutil.copytree(it.data, it.home / "backup"), it.start()), fleet.hosts)
    fleet.settle()
    for switch in ["on", "off"] * 3:
        fleet.command("observe", "toy", switch)
    fleet.settle()
    give_up_the_end(fleet)
    expect(eventually(lambda: all(it.is_ready() for it in fleet.hosts)), "every host is ready again")
    each(lambda it: it.stop(), [*members, host])
    host.start()
    expect(eventually(lambda: host.blocks(bug(1))), "a host that starts alone blocks what it has")

    each(lambda it: it.start(), members)
    fleet.settle()
    fleet.command("rotate")
    wait_for(lambda: not any((it.keys / "term-0.key").exists() for it in members))
    give_up_the_end(fleet)
    wait_for(lambda: all(it.status().get("paused_because") == "no_key" for it in members))
    say(summary(fleet.attempt("audit", "--export", fleet.folder / "rest")))
    second = FoundedFleet(service=fleet.service)
    for export in fleet.folder.glob("rest*"):
        say(summary(second.attempt("import", export)))
    expect(eventually(lambda: second.hosts[0].blocks(bug(1))), "a new fleet gets the signature")
