"""Of several `cordon override` commands at once, all succeed and only some are in force.

Trigger: sixteen commands at once on one host, each for another entry.
Control: each exits with 0.
Before the fix: each saves the file as it had read it, with only its own entry added.
"""

import json

from rig.fleet import FoundedFleet
from rig.program import cordon, each
from rig.verdict import expect, fixed_bug


@fixed_bug("operator-41")
def case():
    host, entries = FoundedFleet().hosts[0], list(range(1, 17))
    each(lambda entry: cordon("override", "--config", host.config, "--entry", entry, "--force"), entries)
    in_force = json.loads(cordon("override", "--config", host.config))
    expect(in_force["entries"] == entries, "an override lasts until it is cleared")
