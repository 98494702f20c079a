# True bugs that are slow on a staged build delay other signatures during its activation

Ids: committee-22. Fixed.

Builds now [share their signatures](../decisions/several-builds.md), and there is no activation. The rest of this file describes the time before that.

**How it shows.** Seven members have voted for an activation, and the simulator keeps them from finishing that height. Two traitors give the others twenty true bugs whose inputs run for 200 ms on the staged build.
A genuine attack is then confirmed after 9.6 s, and with quick inputs in under 1 s. The rule ends with the height, so traitors must also [hold up the log](split-rounds.md).

**Cause.** Such a member [replays each new input on the staged build](signature-lifted-by-upgrade.md) before it seals the signature. It does so one at a time, in the order of arrival.

**Fixes that were tried, and not kept.** Ordinary hosts can submit such bugs too. And each member submits what it finds on the staged build as its own detections, so the witnesses and the other members
replay the slow inputs again, ahead of the genuine one.

- *Fair turns.* The member next replays an input of the sender that has had the least time on the staged build. It also counts that time towards the work at which it answers `Busy`.
  That count made almost no difference, because the inputs have been admitted before their cost is known.
- *One at a time.* In addition, a sender's next input waits until what its last one trips is durable.

These are the worst times to confirm the genuine attack, of three seeds and of five moments up to 4 s after the slow bugs. The fleet had 7 members and 24 ordinary hosts.

| The twenty slow bugs come from | Now | Fair turns | One at a time |
|---|---|---|---|
| One traitor, who gives each to every member | 6.9 s | 3.2 s | 0.5 s |
| One traitor, who gives each to one member | 3.7 s | 4.1 s | 1.8 s |
| One ordinary host | 6.8 s | 2.5 s | 0.5 s |
| Twenty ordinary hosts | 6.8 s | 6.9 s | 6.9 s |

Both pass the test below, in 0.95 s, but the liars choose the row. Before its replay, nothing tells a slow input of a new sender from a genuine one. And a member seals no list without the slow bugs that it has finished,
so every other member must replay those too. That is the cause of [committee-5](padded-bugs.md), with time in place of size. It might help to try each input with a small budget first, which has not been tried.

**Test.** `testing/sim/src/adversary/known_bugs/slow_counterparts.rs`, which is expected to fail.
