"""Gives up the end of a fleet's log, as the recovery guide says."""

import shutil
from collections.abc import Callable

from rig.fleet import FoundedFleet
from rig.host import Host
from rig.program import each


def while_stopped(fleet: FoundedFleet, action: Callable[[Host], None]) -> None:
    each(Host.stop, fleet.hosts)
    for host in fleet.hosts:
        action(host)
        host.start()
    fleet.settle()


def back_up(host: Host) -> None:
    shutil.copytree(host.data, host.home / "backup")


def restore(host: Host) -> None:
    shutil.rmtree(host.data)
    (host.home / "backup").rename(host.data)
    for name in "high-water", "anchors", "unordered", "last-lift", "revoked-*":
        for file in host.keys.glob(name):
            file.unlink()
