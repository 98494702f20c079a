# `cordon explain` allowed an attack that every host blocked

Ids: operator-29. Fixed.

**How it showed.** Once, on a busy machine, the audit's `cordon explain` said "no signature" and exited with 0, for a signature that was confirmed and not yet in the log.

**Cause.** A command asked once for the newest certificate, and went on without it after one timeout. It could also get a certificate from after a block that it lacked,
which leaves that block's signatures out. The record does not show which of the two happened.

**Fix.** A command has the current log only once it has that certificate and the blocks before it. Otherwise it asks again, and in the end it fails.

**Test.** `command_lacks_certificate.py` in `testing/known-bugs/cases` shows the first cause. The second has no test.

**Cost.** A command can take another round trip during an outbreak.
