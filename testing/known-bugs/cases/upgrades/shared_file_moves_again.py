"""Each deploy sends every host the whole build, although most of it is a file that the host has in the last one.

Trigger: two upgrades of a service with a large file that never changes. Before the second, one host's copies of that
file are damaged.
Control: at the enrolment, every host receives that file.
Before the fix: every host receives it again at each upgrade.
"""

import os
import re

from rig.fleet import LabFleet
from rig.names import SOURCE
from rig.program import wait_for
from rig.servers import command_server
from rig.verdict import expect, fixed_bug

LARGE = 40_000_000


def received(host):
    return int(re.findall(r"(?m)^cordon_received_bytes\S* (\d+)", host.call("/metrics")[1])[0])


@fixed_bug("stress-642")
def case():
    folder = command_server("names", SOURCE)
    (folder / "assets").write_bytes(os.urandom(LARGE))
    fleet = LabFleet(hosts=3, committee=1)

    def deploy(count):
        """Returns how many bytes each host received."""
        (folder / "version").write_text(str(count))
        before = [received(it) for it in fleet.hosts]
        fleet.command("upgrade" if count > 1 else "enrol", folder)
        wait_for(lambda: all(len(list(it.data.glob("modules/*.module"))) == count for it in fleet.hosts))
        return [received(host) - then for host, then in zip(fleet.hosts, before, strict=True)]

    assert min(deploy(1)) > LARGE
    expect(max(deploy(2)) < LARGE, "no host receives the file again")
    for module in fleet.split()[1][0].data.glob("modules/*.module"):
        with module.open("r+b") as file:
            file.seek(LARGE // 2)
            file.write(b"damage")
    deploy(3)
    newest = {max(it.data.glob("modules/*.module"), key=os.path.getmtime).read_bytes() for it in fleet.hosts}
    assert len(newest) == 1
