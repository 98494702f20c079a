"""`cordon override` cannot lift a signature while the host's disk is full.

Trigger: the file system of `keys` has no space left.
Control: an override works there before that, and the guard goes on answering. The command advises freeing space, and
`--clear` works, which tools-451 broke.
Expected failure: the command exits with 1.
"""

import shutil
import subprocess
from contextlib import suppress

from rig.fleet import FoundedFleet
from rig.program import attempt, cordon
from rig.services import bug
from rig.verdict import expect, open_bug
from rig.versions import sign


@open_bug("tools-426")
def case():
    fleet = FoundedFleet(hosts=7)
    first, second = (sign(fleet, bug(number)) for number in (1, 2))
    host = fleet.split()[1][0]
    host.stop()
    saved = host.keys.rename(host.home / "saved")
    host.keys.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m,mode=700", "none", host.keys], check=True)
    shutil.copytree(saved, host.keys, dirs_exist_ok=True)
    host.start()
    fleet.settle()
    cordon("override", "--config", host.config, "--entry", first)
    with suppress(OSError):
        (host.keys / "filler").write_bytes(bytes(32 << 20))
    assert [host.verdict(bug(number))["verdict"] for number in (1, 2)] == ["allow", "block"]
    lift = attempt("override", "--config", host.config, "--entry", second)
    assert lift.returncode == 0 or "free some space" in lift.stderr, lift.stderr
    expect(host.verdict(bug(2))["verdict"] == "allow", "a signature can be lifted")
    cordon("override", "--config", host.config, "--clear")
    assert host.verdict(bug(1))["verdict"] == "block", "an override can be cleared"
