"""A new host submits what a removed one had kept, if it gets that disk as the operating guide says.

Trigger: the host is cut off from the operator too, and is removed.
Control: the command warns, and the exploit has no signature until then.
"""

import shutil

from rig.fleet import FoundedFleet
from rig.network import filter_input
from rig.program import wait_for
from rig.services import bug
from rig.verdict import eventually, expect, fixed_bug


@fixed_bug("K24", needs=["nftables"])
def case():
    fleet = FoundedFleet()
    removed, other, *_ = fleet.split()[1]
    filter_input(f"udp dport {removed.address[1]} drop; udp sport {removed.address[1]} drop;")
    wait_for(lambda: removed.keeps(bug(1)))
    done = fleet.attempt("host", "leave", removed.name)
    assert done.returncode == 0 and "keep its disk" in done.stderr and not other.blocks(bug(1))
    removed.kill()

    assert fleet.join(fleet.command("token", "create", "--datacenter", "home"), 8).returncode == 0
    home = fleet.folder / "h8"
    shutil.rmtree(home / "data", ignore_errors=True)
    shutil.copytree(removed.data, home / "data")
    shutil.copy(removed.keys / "disk.key", home / "keys")
    fleet.start_host(8)
    expect(eventually(lambda: other.blocks(bug(1))), "the detection gets a signature")
