"""A command that could not fetch the newest certificate must not answer as if it had.

Trigger: every request for a certificate is lost. `cordon explain` then cannot know what is confirmed and not yet in the log.
Control: without the loss, it explains the attack.
"""

from rig.fleet import LabFleet
from rig.network import filter_input, heal
from rig.program import WORK
from rig.services import bug
from rig.verdict import expect, fixed_bug

# The UDP header, the link's header and tag, the kind of frame, and the two bytes of `PullCertificate`.
REQUEST_BYTES = 8 + 33 + 1 + 2


@fixed_bug("operator-29", needs=["nftables"])
def case():
    fleet, request = LabFleet(), WORK / "request"
    request.write_bytes(bug(1))
    fleet.confirm(bug(1))
    filter_input(f"udp length {REQUEST_BYTES} drop;")
    done = fleet.attempt("explain", "fresh", request)
    heal()
    assert "verdict: block" in fleet.command("explain", "fresh", request)
    expect(done.returncode != 0, "a command without the newest certificate fails")
