# What a second enrolment carries over outweighs a lost end

Ids: tools-412. Fixed.

**Found by** random commands against a model, in a fleet that 0.2.0 had founded.

**How it showed.** A lost end had ended two observations. After the loss the service was retired and enrolled, and the export was imported. That exited with 0, and both observations stayed.

**Cause.** In such a fleet an enrolment brings observations back by ordinary commands. They came after the loss, so the import took them for an operator's later word.

**Fix.** A word that only repeats the one before it, across a retirement, is as old as that one.

**Test.** [`second_enrolment_speaks_for_operators.py`](../../testing/known-bugs/cases/upgrades/second_enrolment_speaks_for_operators.py).
