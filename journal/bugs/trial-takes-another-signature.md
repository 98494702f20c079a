# A trial takes an earlier attack's signature for the next bug's

Ids: undo-320. Fixed.

**Found by** a reading of `examples/outbreak.py`, after a trial of Redis on a loaded machine in which variants crashed servers.

**How it showed.** In a trial of OpenSSL, one attack tripped seven faults, and five signatures came over 12 s. The second of those was taken for the next bug's. That bug was called armed 5 s before it was, and a variant got through.

**Cause.** The trial waited only for each server's count of signatures to rise.

**Fix.** It now compares names. A signature does not count if a host had logged its fault before the attack, unless the detector logs it again. So earlier trials may have printed times that were too short, and sent variants too soon.

**Test.** `examples/test_variants.py`.
