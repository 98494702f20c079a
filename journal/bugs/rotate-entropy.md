# Whoever drafted `cordon rotate` chose the committee

Ids: operator-10. Fixed.

**How it showed.** With a threshold of two, the holder of one key tried values of the command's randomness offline. Another operator approved it, and the thief's
4 hosts of 20 got all four seats.

**Cause.** The drafter alone supplied the randomness, and the rest of the draw's seed was public. The drafter of an eligible token could likewise try keys until the token's hosts ranked first.

**Fix.** Each approval of such a command carries the output of a verifiable random function (RFC 9381) of the operator's key and the command. The hash of those outputs is the new seed, or goes into the ranks of the token's hosts.
The drafter cannot predict another operator's output, and the last approver has only one valid output. The old seed is left out, so holding a draft back for some terms gains nothing either.

Mixing in the seals would have left the choice to the last approver, since a key has many valid seals. Committing to secrets and revealing them would have taken each operator two turns.

**Tests.** `crates/protocol/ledger/tests/ledger/randomness.rs`, and [`rotation_chosen_by_drafter.py`](../../testing/known-bugs/cases/operators/rotation_chosen_by_drafter.py). The function comes from [a library](../decisions/dependencies.md#the-verifiable-random-function). It is checked against the RFC's three examples and against hostile keys, and the audit has its own verifier.

**Cost.** The formats of an approval and of the state change. Such an approval has 80 more bytes, and every host checks one more proof for it.

**Choosing the approvers.** That left the outcome depending on who approves. If two of three operators had approved, a traitor on the committee that had the third key could put its own approval in place of one
or beside them, and so choose among four committees. The function's input now names all the approvers, so a draft has one outcome. `a_thief_who_sees_an_approved_rotation_cannot_change_its_outcome` tests this.
The cost is that the drafter chooses the approvers, with `--with`, and must draft again if one of them is away.

**What remains is a veto.** The last approver can compute the outcome before it approves, and may refuse. That is so in any scheme in which it may refuse at all. A thief with a copy of its key cannot stop the true owner from approving.
From reading, a drafter who has a traitor on the committee has a veto too: it can give its own approval an expiry that members refuse, see the outcome, and renew that approval only if it wants to. Each further try needs a new approval from another operator.
Neither veto breaks a promise, because operators are free not to approve, a command that lacks an approval does nothing (D49), and D59 covers only a `cordon rotate` that succeeds.
