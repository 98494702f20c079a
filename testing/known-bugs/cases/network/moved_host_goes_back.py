"""A host that `cordon host update --address` has moved goes back to its old address, where nothing reaches it.

Trigger: the host joined with `cordon join`, and its record is updated four more times after the move.
Control: after three more updates it is at the new address, and gets a new signature.
Without the fix: after the fourth it no longer listens at the new address.
"""

from pathlib import Path

from rig.fleet import FoundedFleet
from rig.program import wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug, never

NEW_PORT = 7600


def is_at_new_address():
    return f":{NEW_PORT:04X} " in Path("/proc/net/udp").read_text()


@fixed_bug("operator-18")
def case():
    fleet = FoundedFleet()
    host = fleet.split()[1][-1]
    fleet.command("host", "update", host.name, "--address", f"{fleet.ip}:{NEW_PORT}")
    wait_for(is_at_new_address)
    for eligible in "false", "true", "false":
        fleet.command("host", "update", host.name, "--eligible", eligible)
    fleet.confirm(bug(1))
    assert is_at_new_address()
    fleet.command("host", "update", host.name, "--eligible", "true")
    expect(never(lambda: not is_at_new_address()), "the host stays at the address that the log gives it")
