# A detector that could not receive was never replaced

Ids: clients-19. Fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** Behind a firewall that dropped its input, a host went on sending beacons. No attack was signed for 55 s.

**Cause.** Standing for the post did not depend on being in touch with the committee.

**Fix.** A host that is isolated or catching up is [unfit](../decisions/choosing-detectors.md#unfit-hosts). It goes on detecting.

**Test.** [`unfit_detector.py`](../../testing/known-bugs/cases/arming/unfit_detector.py). The election's own tests cover a fleet that loses its committee.
