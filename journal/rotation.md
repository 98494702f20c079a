# Rotation: a draw that nobody can grind

**The problem.** The draw must be verifiable from the log, and no member may steer it. Each term needs
fresh keys, which must be in the log before they can sign. All of this was reasoned, not measured.

| Seed of the draw | Why not |
|---|---|
| The log's head | A traitor chooses what goes in a batch, and so tries many heads |
| Members' seals | Ed25519 lets a signer make any number of valid ones |
| Commit and reveal | Ten traitors who each reveal or not have 1,024 committees to choose from |
| A threshold BLS beacon | Sound, but needs a distributed key generation at every handover |
| **A hash chain from the operators' seed** | Chosen. Nothing that a host does goes into it |

**The price** is that future committees can be foreseen, so an attacker knows whom to break into.
`cordon rotate` stirs in fresh randomness from the operator, which changes every later draw.

**Opinions had to become facts.** Our first sketch let a member propose "replace that seat" on its own
timer. With no leader that splits every round, since members whose timers have not fired cannot follow.
So a member seals a *motion*, and 2f+1 such seals are a proof that anyone can check, as a case is.

**Two blocks, not one.** A draw nominates; each nominee catches up and accepts with a new key; the block
that fills the last seat is the handover. Acceptances wait up to 600 ms for each other, because every block
costs 40,000 checks. The old committee works on meanwhile, so a dead nominee delays no outbreak.

The number of substitutions was at first unbounded, which [let an attacker choose the committee](capture.md).

**What we missed.** A member counted silence that it had slept through, so a committee that was paused
woke up and voted to replace itself. The audit and the review found that separately.
