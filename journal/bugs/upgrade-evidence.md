# An upgrade believed any host, and revoked bugs that no operator had seen

Ids: operator-1, operator-2. Fixed.

**How it showed.** A lying ordinary host sent `cordon upgrade` inputs of its own. The upgrade called a bug fixed whose real exploit still worked, and revoked a bug that nobody had reported. With no liar, it revoked every bug that a revoked signature's exploit tripped.

**Cause.** The first input that tripped the bug was accepted, from anyone. All that it tripped on the new build was then signed or revoked.

**Fix.** Inputs come only from sitting members: 2f+1 if they answer, and never fewer than f+1. A bug is fixed only if no copy trips it. Faults are paired across builds by their kind, function and object, and a bug is carried to its counterpart alone. A bug is revoked only if f+1 members' inputs show it, and it cannot be the new form of a bug that is not revoked. Anything else is doubtful, and the report lists each new name.

**Test.** `upgrade_believes_liar.py` and `upgrades_keep_decisions.py` in `testing/known-bugs/cases`.

**Cost.** An upgrade and an export fetch each input from every member, not from one. An upgrade needs `--force` if fewer than f+1 members have an input. The formats of an export and of the state change.
