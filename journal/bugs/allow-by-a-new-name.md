# `cordon allow` refuses the name that an upgrade has printed

Ids: tools-440. Fixed.

**Found by** the audit's step `bugs_that_are_renamed`, in an independent check of the promises.

**How it showed.** `cordon upgrade` said "stays revoked, now as bug X", and `cordon allow X` exited with 1. So did an `allow` of the name that `cordon log` shows for a bar. 0.2.0 refuses the first too.

**Cause.** A name was looked up only among the signatures' entries. A revoked bug is not signed again under its new name, and a bar has no signature.

**Fix.** A name that no entry has leads to the entry that rules on it. The audit's step is unchanged.

**Test.** [`allow_by_a_new_name.py`](../../testing/known-bugs/cases/upgrades/allow_by_a_new_name.py).
