# Silent hosts delayed or stopped an attack that f+1 correct hosts had reported

Ids: network-7. Partly fixed.

**How it showed.** In virtual time, eleven correct hosts of 4,000 detected a bug. With 95% silent it took up to 1.85 s, and with 99% it was not confirmed in two
minutes. Nor was one detector's, in a fleet of 1,200, when its first 512 witnesses were silent.

**Cause.** The reports of different detectors are never added together, so each must find f witnesses itself. It asks only 512 hosts, always the same, in waves
that keep their size while their waits grow.

**Fix.** After two waves a submitter sends a small `Ask` to 136 more hosts, and then to 544 in each round trip, through the whole fleet. Only hosts that answer get the input.
It also sends `Seek` to the members, who introduce the detectors of one signature to each other. So f+1 correct detectors need no other host: with all others
silent, eleven of 6,000 were confirmed in 215 to 635 ms. A stalled committee no longer slows the search for witnesses.

The core promise is for f+1 detectors. A lone detector still depends on the search, which covers 40,000 hosts in about 18 s. So do detectors among more than a hundred liars who know the
signature and pose as its detectors, since a member names only 128 hosts. [Such liars](bug-false-detectors.md) can make them late.

**Cost.** Four new messages. A member does one lookup and sends one datagram for each `Seek`, which a correct submitter sends at most four times a second, and only
once a wait has run out. If all 5,000 hosts of a storm did, that would be 20,000 a second, but aggregators hold most of them back. Its memory of detectors has 32,768 notes at most, whatever the fleet's size.
A host that is cut off sends up to 2,000 small messages a second, and not 200. A host that knows an unconfirmed signature can learn which others have detected it, and can be sent their inputs by posing as a detector.

**Test.** The tests in `crates/protocol/host/tests/host/admission/silence.rs`.

**What stays open.** A lone detector is late if thousands of the hosts that it asks first are silent, which breaks promises D1 and D45. In virtual time, with 7,800 of 8,000 silent, confirmation took 1.8 s.
No fix was tried, and a faster search would add to the load of a storm. The test in `crates/protocol/host/tests/host/known_bugs/lone_detector.rs` is expected to fail.
