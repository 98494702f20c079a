# An import silently drops a lost end's signatures for a service that was retired again first

Ids: tools-112. Fixed.

**Found by** a test of a lost retirement, while fixing imports.

**How it shows.** A lost end signed a bug, and then retired the service. An operator retired it again, and then imported the export, which succeeded. A later enrolment brought back only the signatures from before the loss. An import before the retirement, or after the enrolment, carries the signature.

**Cause.** `import` visited only the services that are enrolled here. After the enrolment it still dropped a lost revocation, which the signature from before the retirement outweighed. It also took the enrolment's `observe_entry` for a decision since the loss.

**Fix.** The log takes nothing for a service that is not enrolled. So the import compares the two logs' last states of each such service, names it if they differ, and exits with 1. After the enrolment, it gives a lost revocation by its own command. [The enrolment](revoked-during-a-second-enrolment.md) now has the observations in its own entry, which does not count as a decision.

**Cost.** An import into a new fleet also exits with 1 if the export has signatures of a retired service that this fleet lacks. Everything else is still carried.

**Test.** [`retired_before_the_import.py`](../../testing/known-bugs/cases/upgrades/retired_before_the_import.py), and `enrolled_again_before_the_import.py` beside it.
