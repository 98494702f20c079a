# Silent hosts delayed or stopped an attack that f+1 correct hosts had reported

Ids: network-7. Partly fixed.

**Since [Intake without feedback](../decisions/intake-without-feedback.md).** Silent first witnesses no longer make a costly exploit late. A lone detector among ten correct hosts of 8,000 is still late, and must be: nothing tells it which hosts will answer, so in any order the last of k among n comes after about n·k/(k+1) others, which is 7,270 here. With any fixed budget of requests, some fleet is too large. Its test bounds that at 3 s. That proof does not cover liars who volunteer: 64 of those make it late through our own waits. Tests bound that case at 3 s, and none bounds 95% of such liars. The rest of this entry describes the earlier design.

**How it showed.** In virtual time, eleven correct hosts of 4,000 detected a bug. With 95% silent it took up to 1.85 s, and with 99% it was not confirmed in two
minutes. Nor was one detector's, in a fleet of 1,200, when its first 512 witnesses were silent.

**Cause.** The reports of different detectors are never added together, so each must find f witnesses itself. It asks only 512 hosts, always the same, in waves
that keep their size while their waits grow.

**Fix.** After two waves a submitter sends a small `Ask` to 136 more hosts, and then to 544 in each round trip, through the whole fleet. Only hosts that answer get the input.
It also sends `Seek` to the members, who introduce the detectors of one signature to each other. So f+1 correct detectors need no other host: with all others
silent, eleven of 6,000 were confirmed in 215 to 635 ms. A stalled committee no longer slows the search for witnesses.

The core promise is for f+1 detectors. A lone detector still depends on the search, which covers 40,000 hosts in about 18 s. So do detectors among more than a hundred liars who know the
signature and pose as its detectors, since a member names only 128 hosts. [Such liars](false-detectors.md) can make them late.

**Cost.** Four new messages. A member does one lookup and sends one datagram for each `Seek`, which a correct submitter sends at most four times a second, and only
once a wait has run out. If all 5,000 hosts of a storm did, that would be 20,000 a second, but aggregators hold most of them back. Its memory of detectors has 32,768 notes at most, whatever the fleet's size.
A host that is cut off sends up to 2,000 small messages a second, and not 200. A host that knows an unconfirmed signature can learn which others have detected it, and can be sent their inputs by posing as a detector.

**Test.** The tests in `crates/protocol/host/tests/host/admission/silence.rs`.

**A second fix.** The search followed the public list of witnesses, so an attacker could leave the correct hosts for last. With the first 7,800 of 8,000 silent, a lone detector took 1.8 s.
Only the first 64 places count towards a rank, so each host now searches the rest in a secret order of its own (`search_order` in `intake/src/assign.rs`). The search is no faster, and ends sooner.
Each cell has five detectors in virtual time, with the correct hosts at the end of the public list.

| Correct witnesses | Before | After | `Ask`s before | After |
|---|---|---|---|---|
| 169 of 8,000 | 1,755 ms | 485 to 550 ms | 8,478 | up to 1,326 |
| 10 of 8,000 | 1,885 to 1,915 ms | 1,435 to 1,720 ms | 9,056 | up to 8,262 |
| 1,000 of 40,000 | 18.5 s | 515 to 585 ms | 41,786 | up to 1,326 |
| 200 of 40,000 | 18.8 s | 665 to 850 ms | 42,364 | up to 3,060 |
| 100 of 40,000 | 18.9 s | 785 to 1,200 ms | 42,364 | up to 5,372 |

Members do no more. Each wave of a search costs the submitter a list of the fleet's positions, which is 160 KB at 40,000 hosts. In ten storms in virtual time, intake's messages changed by 0.3% at most.

**What stays open.** A lone detector can ask about 4,000 hosts in time, so it is late if fewer than ten of those are correct, which breaks promises D1 and D45. A faster search would add to the load of a storm.
An attacker who watches one search learns the order until the host restarts. Liars who answer `Willing` and never report slow the search more than silent ones do, and among 4,000 hosts they made it late at 99% with a replay of 1 ms (0.9 to 1.5 s), and at 80% with one of 30 ms (0.8 to 1.1 s).

A slow exploit needs far fewer. The waits for the aggregators and for the first two waves grow with the replay, and those hosts are public. With the aggregators and the first 64 witnesses silent, confirmation took 985 ms with a replay of 50 ms,
1,175 ms with 70 ms, and 1,375 ms with 100 ms, which it also took before the second fix. The first 34 are enough for 1,360 ms. No fix has been tried for that.
The tests in `crates/protocol/host/tests/host/known_bugs/lone_detector.rs` are expected to fail.

**Liars who volunteer first.** A leave's inputs went to the first hosts that said `Willing`, so quick liars took them all. With a large input the same liars took every leave, and the bug was not confirmed.
A submitter now draws from its earlier volunteers by a secret lot, and sets an input aside for each. Liars could still shrink each leave by seeming to be at work, so that is not believed once another witness has reported promptly.
In each cell the aggregators and the first 64 witnesses lie. It has three detectors among 2,000 hosts, in virtual seconds, and runs end at 60.

| Other hosts that lie | Input | First come | By lot | And the whole leave |
|---|---|---|---|---|
| None | 1 KB | 1.4 to 1.6 | 1.6 to 1.7 | 1.6 to 1.7 |
| None | 100 KB | over 60 | 2.6 to 3.2 | 1.9 to 2.1 |
| 50% | 1 KB | 1.6 to 2.6 | 3.0 to 3.5 | 2.0 to 2.3 |
| 50% | 100 KB | over 60 | 3.5 to 5.0 | 2.5 to 3.2 |
| 80% | 1 KB | 9.3 to over 60 | 5.7 to over 60 | 2.6 to 4.8 |
| 80% | 100 KB | over 60 | 7.4 to over 60 | 3.5 to 17 |
| 95% | 1 KB | over 60 | over 60 | 34 to over 60 |

Each leave that brings no report doubles the pause before the next. Without that backoff, first come took 21 to 27 s at 95%. We kept it, since it bounds [the work of a slow fleet](../runs/load.md).
