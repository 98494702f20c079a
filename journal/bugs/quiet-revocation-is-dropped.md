# An import dropped a revocation whose own request no longer tripped anything

Ids: tools-14. Fixed.

An independent test of the operator's tools found it. A build had enlarged an array, though not enough for every legitimate request. The first fleet's revocation went on covering those, but the restored fleet signed and blocked them.

**Cause.** A revocation was carried only to the names that its evidence tripped.

**Fix.** It also goes to each of its old names whose site or object the new build has. After a retirement, a signature that only looks fixed cannot be confirmed again, so `enrol` now names it, and fails without `--force`.

**Test.** `testing/known-bugs/cases/upgrades/restore_keeps_lifts.py`.
