"""One idle session keeps a retired build open for ever, with its descriptors and its deleted files.

Trigger: a session is never ended, as when a proxy is killed, and the service is upgraded.
Control: a host with no session closes the retired build's files.
Before the fix: the host with the session still has deleted files open.
"""

import os
import time
from pathlib import Path

from rig.fleet import FoundedFleet
from rig.program import each, wait_for
from rig.services import bug, toy
from rig.verdict import eventually, expect, fixed_bug


def deleted_files(host):
    """A build's copies in memory count too, since they have no name. So a host always has the active build's."""
    return sum("(deleted)" in file for file in map(os.path.realpath, Path(f"/proc/{host.pid}/fd").iterdir()))


@fixed_bug("agent-15")
def case():
    first, *later = each(lambda version: toy(version, settings="session = true"), range(3))
    fleet = FoundedFleet(service=first)
    host, other, *_ = fleet.split()[1]
    fleet.confirm(bug(1))
    of_one_build = deleted_files(other)
    for number, build in enumerate(later):
        wait_for(lambda: host.call(f"/v1/services/toy/sessions/{number}?offset=0", b"ping")[0] == 200)
        fleet.command("upgrade", build)
        fleet.settle()
    time.sleep(3)
    assert deleted_files(other) <= of_one_build
    expect(eventually(lambda: deleted_files(host) <= of_one_build), "no file of a retired build stays open")
