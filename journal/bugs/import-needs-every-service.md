# An import carries nothing if the fleet lacks one of the export's services

Ids: tools-220. Fixed.

**Found by** an independent test of the operator's tools.

**How it shows.** An export has signatures for two services, and the new fleet runs only one. The import exits with 1 and `first enrol the service other`. It carries no signature or revocation of the enrolled service, whose exploits pass. The recovery guide says that it carries all that it can. If the other service is gone for good, the operator must still enrol something under its name. 0.2.0 does the same.

**Cause.** `import` in `commands/services.rs` fails on the missing services before it begins on the others.

**Fix.** That check is gone. The import carries the rest, and [names each service that it left out](retired-before-the-import.md).

**Test.** [`import_needs_every_service.py`](../../testing/known-bugs/cases/upgrades/import_needs_every_service.py).
