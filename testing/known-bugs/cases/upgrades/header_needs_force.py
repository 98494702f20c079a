"""A client whose request begins like trimmed evidence makes the upgrade that fixes its bug need `--force`.

Trigger: two requests begin like that header. One is an exploit that fills `max_request_bytes`. The other is harmless, but
would be an exploit if its start were skipped. A detector reports each to a fleet of its own, and no host is down or lying.
Control: the first is blocked. So is the rest of the second, once it has been reported by itself.
Before the fix: each upgrade says that the evidence may be trimmed, and fails.
"""

from rig.fleet import FoundedFleet
from rig.program import each, summary, wait_for
from rig.services import bug, changed_toy, fixing
from rig.verdict import expect, fixed_bug, say

HEADER = b"\0cordon trimmed\n" + bytes(32)


@fixed_bug("outside-26")
def case():
    stops_at_zero = ("        unsigned number", "        if (size < 100 && !data[0]) break;\n        unsigned number")
    old, mended = each(lambda it: changed_toy(*it, stops_at_zero), [[0], [1, fixing(1)]])
    full, harmless = (HEADER + bug(1)).ljust(64 << 10, b"."), HEADER + bug(1)
    for request, exploit in (full, full), (harmless, bug(1)):
        fleet = FoundedFleet(service=old)
        host = fleet.split()[1][0]
        say(wait_for(lambda: (answer := host.detect(request))[0] not in (0, 429, 503) and answer))
        fleet.confirm(exploit)
        assert host.blocks(exploit) and not host.blocks(harmless)
        say(summary(upgrade := fleet.attempt("upgrade", mended)))
        expect(upgrade.returncode == 0, "the upgrade that fixes the bug needs no `--force`")
        fleet.stop()
