# One lying host can leave a service without a detector

Ids: liars-2, K1. Partly fixed.

**Found by** an independent test with lying hosts.

**How it showed.** One ordinary host sent beacons with ticket 0. No server detected for 46 s, and a false census kept the status at protected.

**Cause.** A beacon names no host, so nothing proves its ticket. One host's word also fills the gap in the status.

**Fix.** Each half of the fleet now holds [its own election](../decisions/choosing-detectors.md#what-a-liar-can-do), and a liar can reach only its own. A service still loses its detectors if all its hosts are in the liar's half, or if each half has a liar. Sealed beacons are left to try, with a detector until two other hosts claim the post.

**Cost.** A service that runs in both halves has at least two detectors, where it had one. With two hosts, both may detect.

**The argument, checked.** By reasoning, k liars can each act as a detector that never finds anything, so only k+1 detectors withstand them. Against any number of liars every server must detect. For one liar, two more designs were worked out, and not built. A host could detect until it hears a beacon from each half, but every server of a service that runs in one half would then be a detector, with no liar. Or such a half could split again by the next bit of the hosts' numbers, which keeps two detectors and names none. That one is left to try.

**Test.** [`forged_beacon.py`](../../testing/known-bugs/cases/arming/forged_beacon.py). `a_liar_cannot_silence_the_hosts_of_its_own_election` is the expected failure.
