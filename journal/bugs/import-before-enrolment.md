# An import silently skips an observed or retired service that is not enrolled yet

Ids: tools-224. Fixed.

**Found by** an independent test of the operator's tools.

**How it shows.** The export has a service that is only observed and has no signature, or a retired one with signatures and revocations. The import exits with 0 and names neither. Once they are enrolled, the first enforces, and the second can block its revoked bug and passes its signed one. A second import carries the decisions.

**Cause.** `import` in `commands/services.rs` visits only the services that are enrolled here. It counts one as missing only if the export has it enrolled, with a ruling.

**Fix.** The import names each such service, and exits with 1 after carrying the rest.

**Test.** [`import_before_enrolment.py`](../../testing/known-bugs/cases/upgrades/import_before_enrolment.py).
