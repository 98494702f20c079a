"""`cordon audit --export` replaces a named pipe with a plain file, and succeeds.

Trigger: the path is a pipe, as when a backup is encrypted on its way to the disk.
Control: an export to a plain file verifies.
Without the fix: the command succeeds, the pipe's reader gets nothing, and the exploits lie unencrypted in its place.
"""

import os

from rig.fleet import FoundedFleet
from rig.program import WORK, background, cordon
from rig.services import bug
from rig.verdict import expect, fixed_bug


@fixed_bug("tools-139")
def case():
    fleet = FoundedFleet(hosts=7)
    fleet.confirm(bug(1))
    fleet.command("audit", "--export", WORK / "plain")
    cordon("audit", "--offline", WORK / "plain")

    os.mkfifo(pipe := WORK / "pipe")
    background(pipe.read_bytes)
    done = fleet.attempt("audit", "--export", pipe)
    expect(done.returncode != 0 or pipe.is_fifo(), "the export goes into the pipe, or is refused")
