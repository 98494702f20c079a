"""`cordon roster sign` with a viewer's key succeeds, and spoils the roster for good.

Trigger: the inventory lists a viewer, whose key is given to `roster sign`.
Control: before that, the operator's own seal makes a roster that verifies.
Before the fix: the command exits with 0, and even the operator's seal then leaves it `changed after it was signed`.
"""

from rig.program import WORK, attempt, cordon
from rig.verdict import expect, fixed_bug


@fixed_bug("tools-225")
def case():
    for name in "alice", "viewer":
        (WORK / f"{name}.card").write_text(cordon("keygen", "operator", f"{name}.key"))
    inventory = 'operators = ["alice.card"]\nviewers = ["viewer.card"]\ncommittee = 4\nround_trip = "20ms"\n'
    for number in range(8):
        (WORK / f"h{number}.card").write_text(cordon("keygen", "host", f"h{number}"))
        inventory += f'[[hosts]]\ncard = "h{number}.card"\naddress = "127.0.0.1:740{number}"\ndatacenter = "home"\n'
    (WORK / "inventory.toml").write_text(inventory)
    cordon("roster", "create", "inventory.toml", "--key", "alice.key", "--out", "fleet")
    sign = "roster", "sign", "fleet/roster", "--key"
    assert "was changed" not in cordon(*sign, "alice.key")
    expect(attempt(*sign, "viewer.key").returncode == 1, "a viewer's key is refused")
    expect("was changed" not in cordon(*sign, "alice.key"), "the roster still verifies")
