# Rotation: a draw that no host can steer

Each new committee is drawn from the roster with a hash chain that starts from a seed chosen by the operators, so no host can bias the randomness of the draw.
The hosts that are drawn accept their seats with fresh keys, and the old committee keeps working until the last seat is filled.
A dead or lying member is replaced when 2f+1 members vote to replace it.

**The problem.** The draw must be verifiable from the log, and no member may steer it, for example by trying many inputs and keeping the best (grinding). Each term needs
fresh keys, which must be in the log before they can sign. All of this was reasoned, not measured.

| Seed of the draw | Why not |
|---|---|
| The hash of the log's last entry | A traitor chooses what goes in a batch, and so can try many hashes |
| Members' seals | Ed25519 lets a signer make any number of valid seals on one message |
| Commit and reveal | Ten traitors who each reveal or not have 1,024 committees to choose from |
| A threshold BLS beacon | Sound, but needs a distributed key generation at every handover |
| **A hash chain from the operators' seed** | Chosen. Nothing that a host does goes into it |

**The price** is that future committees can be foreseen, so an attacker knows whom to break into.
`cordon rotate` stirs in fresh randomness from the operator, which changes every later draw.

**A member's opinion must become something that others can check.** Our first sketch let a member propose "replace that seat" when its own
timer ran out. With no leader, that splits every round, since members whose timers have not run out cannot vote for the proposal.
So a member seals a *reconfiguration vote*, and 2f+1 such seals are a proof that anyone can check, just as anyone can check a candidate's reports.

**A rotation takes two blocks.** The first holds the draw, which names the nominees. Each nominee catches up and accepts with a new key, and the block
that fills the last seat is the handover. Acceptances wait up to 600 ms for each other so that they share a block, because every block
costs 40,000 checks. The old committee goes on working meanwhile, so a dead nominee delays no outbreak.

The number of substitutions was at first unbounded, which [let an attacker choose the committee](capture.md).

**What we missed.** A member counted the time for which it had itself been paused as silence from the others. So a committee that was paused
woke up and voted to replace itself. The audit and the review each found that independently.
