# One ordinary host could make an upgrade undo a revocation, or keep it from being approved

Ids: operator-51, operator-52. Fixed.

**How it showed.** [A fix of outside-26](stand-in-for-a-capture.md) let any host's exploit carry a signature over. One liar, with a variant that still worked on the new build, could then do two things.

- It brought a revoked signature back (operator-51). Its variant tripped an earlier build, where the signature was in force, but not the build on which it was revoked.
- It showed the variant only to the approver, who then refused the activation (operator-52). It could repeat that for every draft, and `cordon approve` has no `--force`.

**Cause.** An upgrade's plan must be the same for every operator, and must judge a signature and its revocation by the same inputs. It had come to depend on what any host chose to say.

**Fix.** The plan rests on the members' evidence alone again. A detector's exploit can only stop an upgrade that is not forced, and only for a signature that is in force on the active build. An approver asks for none.

**Test.** [`liar_undoes_revocation.py`](../../testing/known-bugs/cases/upgrades/liar_undoes_revocation.py) and [`liar_blocks_approval.py`](../../testing/known-bugs/cases/upgrades/liar_blocks_approval.py).

**Cost.** A build that stops a signature's evidence, but not a variant that a host has kept, needs `--force`. The signature is then dropped until that variant is detected again.
Any host that has such a variant can cause that, but only with an input that trips a like fault on the new build: one of the same kind, function and object. That may be another bug.
This fix left [two more ways to push an operator to `--force`](pushed-to-force.md).
