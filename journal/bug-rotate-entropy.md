# Whoever drafted `cordon rotate` chose the committee

Ids: operator-10. Partly fixed.

**How it showed.** With a threshold of two, the holder of one key tried values of the command's randomness offline. Another operator approved it, and the thief's
4 hosts of 20 got all four seats.

**Cause.** The drafter alone supplied the randomness, and the rest of the draw's seed was public. The drafter of an eligible token could likewise try keys until the token's hosts ranked first.

**Fix.** Each approval of such a command carries the output of a verifiable random function (RFC 9381) of the operator's key and the command. The hash of those outputs is the new seed, or goes into the ranks of the token's hosts.
The drafter cannot predict another operator's output, and the last approver has only one valid output. The old seed is left out, so holding a draft back for some terms gains nothing either.

Mixing in the seals would have left the choice to the last approver, since a key has many valid seals. Committing to secrets and revealing them would have taken each operator two turns.

**Tests.** `crates/protocol/ledger/tests/ledger/randomness.rs`, and [`rotation_chosen_by_drafter.py`](../testing/known-bugs/cases/rotation_chosen_by_drafter.py). The function comes from [a library](dependencies.md#the-verifiable-random-function). It is checked against the RFC's three examples and against hostile keys, and the audit has its own verifier.

**Cost.** The formats of an approval and of the state change. Such an approval has 80 more bytes, and every host checks one more proof for it.

**Still open.** The outcome depends on who approves, and the thief knows its own part. So it can compute the outcome for each set of honest approvals that it has seen, and submit the best or none.
It needs no part in the draft. If two of three operators approve a rotation, a traitor on the committee that has the third key can choose among four committees. `cordon log` shows whose approvals were used.
In general m honest approvals give it fewer than 2^(m+1) outcomes, where it once had any number. `a_thief_who_sees_an_approved_rotation_cannot_change_its_outcome` shows this, and is expected to fail.
A threshold signature would give one outcome for every set of approvers, but needs a key that the operators generate together. That was not tried.
