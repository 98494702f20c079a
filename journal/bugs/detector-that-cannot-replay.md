# A host that could not replay kept the only detector's post

Ids: clients-2, verdict-19. Fixed.

**Found by** independent tests of the clients and of the sandbox.

**How it showed.** Attacks on every server gave no signature for 50 s, while the status said protected.

**Cause.** A host stood for the post whatever the state of its sandbox, and its beacon silenced the others.

**Fix.** A host that cannot get a signature is unfit, for every build or for the one that does not start there. Its detector does not count in the status, and its beacon holds back only other unfit hosts. [Choosing the detectors](../decisions/choosing-detectors.md#unfit-hosts) has the reasons.

**Test.** [`unfit_detector.py`](../../testing/known-bugs/cases/arming/unfit_detector.py). The election's own tests cover a fleet that loses its committee.
