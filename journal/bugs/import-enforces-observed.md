# An import enforced what was only observed

Ids: tools-2. Fixed.

An independent test of the operator's tools found it. `cordon observe` is a remedy for a signature that blocks legitimate requests. After an import, or `retire` and `enrol`, every host blocked those requests again.

**Cause.** Neither command read observations, and the log's state forgets them at a retirement.

**Fix.** The operator's copy of the log keeps the state from before each retirement. Both commands carry over the observation of the service, of new signatures and of each entry. Hosts and datacenters are matched by name, and one that the new fleet lacks makes the import fail. [The decision](../decisions/carrying-a-standing.md) says how an observed signature is confirmed without blocking. That costs two more commands, during which a new bug of that service is only observed.

**Test.** `testing/known-bugs/cases/upgrades/restore_keeps_lifts.py`, and `testing/known-bugs/cases/upgrades/decisions_against_a_model.py`.
