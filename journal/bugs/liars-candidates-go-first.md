# Liars' candidates go ahead of a real outbreak

Ids: network-6. Partly fixed.

**Since [Intake without feedback](../decisions/intake-without-feedback.md).** While there is junk, each member draws its own order among senders of equal price, and eleven detectors are on time among 1,900 liars. No design can remove the rest: liars' candidates differ from a true one only in their replay, so with k true ones among n, the 21 correct members need about n/(21k) replays each. For a lone detector among 1,900 that is 90 replays of 100 ms, a few at a time, and its test allows 6 s. The rest of this entry describes the earlier design.

**How it shows.** Two harmless candidates of 4 MiB delayed an outbreak of another service by 2 s. In virtual time, one liar with 66 real bugs delayed one to
1.32 s, and one false candidate from each of 700 liars delayed it to 10.4 s.

**Cause.** A member's queue of replays is ordered by rank and then by arrival, with no turns between senders. Nothing interrupts a replay, and a ban comes only
after it.

**Fix.**

- Senders take turns within each band of ranks, so one liar's 66 real bugs cost 75 ms.
- Inputs over 64 KiB have a queue and places of their own, so they delay no small one.
- A candidate whose signature f+1 hosts have offered may also run in a further place, whatever its rank.
- While trusted candidates turn out to be false, each member draws every second one at random. The members then try different ones, and one that finds the true candidate passes it on.

With the 700 liars the outbreak now takes 100 ms.

**What remains.** No order can tell a true input from junk without running it. 1,900 liars who all know the signature, and send inputs of 100 ms, still made an outbreak take 1.4 s, and
more liars would cost more. They are then banned for some seconds. Members answer `Busy` to what does not fit, but the detector has had its 202 by then, and its host keeps retrying.

**Tried.** The outbreak takes 695 ms with no liars, 1.08 s with 500 and 1.37 s with 1,500. A full queue pushes out the true candidates first, as they rank worst. Pushing out a random one
gave 1.16 s with 1,500, and changed nothing with 500, 1,000 or 1,900, so it was left out. The committee runs 93 such replays in 100 ms, and any of the candidates may be the true one,
so no order can keep the deadline against thousands. Taking the newest first would help only until the liars timed their junk.

**Cost.** A host runs up to six replays for peers at once, and not two, and its queues hold 32 MiB and not 16. Neither depends on the size of the fleet. Liars can have one corroborated replay each run without a pause, before they are banned.

**Test.** The tests in `crates/protocol/host/tests/host/admission/junk.rs`. What remains is in `crowds_of_liars.rs` beside it, and is expected to fail.

## Warm witnesses that lie

An independent tester found this on the day that [few witnesses became warm](../decisions/warm-sandboxes.md). A datacenter's warm witnesses head each other's lists, so their false candidates are all trusted.
A correct detector there must go beyond them for its reports, so its candidate is not. In virtual time, with 8,000 hosts, 120 liars and one false candidate from each of 80:

| The liars are | With false replays of 35 ms | Of 100 ms |
|---|---|---|
| Any hosts of that datacenter | 40 ms | 40 ms |
| One detector's first witnesses, under the rule before | 1.17 s | 1.08 s |
| The warm witnesses | 1.59 s | 2.06 s |

The same liars now delay every detector of that service and datacenter, and no longer only one. Other datacenters' took 265 ms at most. The test is `one_datacenters_warm_witnesses_cannot_make_its_detectors_late`.
A second trusted list, of far hosts, might mend it, but the search would have to prefer those to quicker near ones.
