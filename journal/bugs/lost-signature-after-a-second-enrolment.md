# An import drops a lost signature if its bug was allowed before a second enrolment

Ids: tools-262. Fixed.

**Found by** random commands against a model.

**How it showed.** A bug was revoked and allowed, and its service was retired and enrolled again. After a backup the bug was signed, and that entry was lost. The import exited with 0, and no host blocked the exploit.

**Cause.** What this log had decided before a retirement always outweighed an export, even one of the same log that has those decisions and later ones too.

**Fix.** Such an export goes first, unless the service has been retired again since the loss.

**Test.** [`lost_signature_after_a_second_enrolment.py`](../../testing/known-bugs/cases/upgrades/lost_signature_after_a_second_enrolment.py).
