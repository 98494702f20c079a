# Enforcing on the voucher

After a quiet time, members send the fleet a signature's voucher as soon as they have synced it, and hosts enforce on that. The certificate follows as before, but with the next pulse, and everything except enforcement still rests on it.
A host hands a voucher back to the members if nothing follows it, so what a running host enforces reaches the log.

## The problem

At 40,000 hosts the two rounds of seals took 70 ms of the 180 from the evidence to 90% of the hosts. With 340 ms between the farthest sites, one trip is up to 170 ms.
The first round already gives all that the brief asks for: 2f+1 seals on members' own replays, behind f+1 reports. The second only numbers the signature, so that hosts can tell when they lack it.

## What it gained, and what it cost

`testing/bench/load/host_cost.py --hosts 2000` ran on 32 idle cores, three times in turn, at 694dc24a and on this change. That build also had [the single job for notes](what-a-signature-costs.md), and other work on main that is not in the protocol.

| A lone signature | Before | After | Target |
|---|---|---|---|
| First host, median, ms | 94, 92, 95 | 62, 62, 63 | 70 |
| Last host, median | 176, 169, 172 | 145, 143, 145 | 135: missed |
| ... worst of eight | 193, 189, 181 | 170, 166, 181 | |
| The median host's processor time, ms | 2.12, 2.02, 2.06 | **2.61, 2.55, 2.47** | 0.5: missed |
| ... datagrams | 4.0 to 4.2 | **5.1 to 5.3** | 3: missed |
| ... wake-ups | 6.1 | 6.0 | |
| A member's processor time, ms | 26 to 28 | 22 to 25 | |

**The trip is paid for with a third check.** That comes with the next pulse, so it delays the last host only where a machine is still at work on the voucher by then. At 250 hosts a core we reason that it could add 100 ms in half of the outbreaks, which was not measured. At 83 a core, [it did not show](../runs/crowded-at-forty-thousand.md#one-bug-with-and-without-the-voucher).
`thirty-bugs` did not change: its last host took 475, 568 and 456 ms at the median, and 1,002, 1,589 and 1,089 at worst.

## Options

| Option | Checks for a lone signature | Verdict |
|---|---|---|
| As it was | 2 | |
| Members seal the list at once, beside their part of the voucher | 2 | Reasoned. It needs no new message. But a secret certificate could not be handed back, since a block can carry only a voucher |
| The voucher goes only if all 3f+1 have sealed | 3 | Reasoned. It waits for the farthest member, and any dead one ends it. Traitors could still show a secret voucher |
| The voucher, a block at once, and a list only if the block is 260 ms late | 2 | Built, in the commit *Enforce a lone signature on its voucher, and make its list only if its block is late*. See below |
| The voucher, and the certificate as urgently as before | 3 | Reasoned. The certificate's flood would wake every host while the last ones still wait for a core |
| **The voucher, and the certificate with the next pulse** | 3 | Chosen. It costs each host a check and a datagram, and no wake-up |

**Leaving the list out was our first choice, and it failed at least 20 tests.** Many only set a scene that needs a list. But two tests of looking ahead failed. A host that has missed a handover can check a later committee's certificate, and neither its voucher nor its block, so it would get a lone signature only once it had caught up.
And where 95% of the hosts were down, the rest took over a second after the first, probably because a member gives a host that polls it only a certificate. Each of those could have been mended by teaching one more mechanism about vouchers, and we preferred the third check.

## Choices

**The member syncs first.** That costs a few milliseconds. Without it, a power cut of the whole fleet could lose a signature that hosts had enforced, with no traitor at all.

**A voucher answers no detector.** Traitors could show a secret one to that host alone, and then break into it. A leaf whose detector waits asks its parent for the certificate at once, so the 202 comes when it did.

**A member sends no voucher while it waits for a core,** since a slow certificate would make every host hand the voucher back. Nor does it while there are nominees, since only a list is sure to be carried across a handover.

## A test on a cliff

`members_that_read_slowly_do_not_stall_after_a_cut` began to fail, with 6.1 s against a limit of 5. We blamed the hand-backs, and were wrong: without them each run was exactly the same.
The committee in that test either recovers or stays behind, and any change to the random stream can tip it. An eighth of what its members read were each other's copies of certificates and blocks that they had made themselves. A starved member now sends those to three members and not to thirty.

| Messages that a member reads in a second | 380 | 390 | 394 | 398 | 400, the test | 402 | 406 | 410 |
|---|---|---|---|---|---|---|---|---|
| Worst outbreak with no vouchers, s | | | | 5.4 | 3.1 | 4.7 | | |
| With them | | | | 2.2 | 6.1 | 2.1 | | |
| ... and three copies | 2.2 | 6.3 | 2.2 | 2.1 | 1.6 | 1.5 | 1.7 | 1.5 |

It can still tip, as at 390. The most that members then read are detectors' claims, hosts' polls, beats and heartbeats.

## What is weaker

A true signature can now be enforced for a while and never logged. It takes a voucher that no correct member has or can make again, and hosts that all restart, or go unheard for a whole term.
While a fleet is upgraded, a host of 0.3.0 below a new one gets a lone signature with that one's next pulse, up to 500 ms later. A member of 0.3.0 drops a hand-back, so a secret voucher waits for a correct member of this version.

## How it is checked

`testing/models/hand_back.pml` has the rule, and four broken variants. It leaves handovers out. In random runs the simulator's traitors complete vouchers from what they overhear, show them to some hosts, and offer false and old ones.
`secret_vouchers.rs` there has the scripts. Four bugs are planted: `voucher-never-handed-back`, `voucher-sent-before-sync`, `reported-on-voucher` and `spent-voucher-revives`. Those scripts catch each, and we did not try whether random seeds do. The audit checks each voucher on the wire with its own code.

`testing/bench/load/rolling.py` upgraded a fleet from 0.3.0 to this change, on four busy cores, and both programs' audits passed. The slowest old host enforced a bug after 835 ms, and the slowest new one after 427.
A tester's run of it with 96 hosts, on two cores of an overloaded machine, failed when a detector of 0.3.0 got 429. That run had no control, and we do not know the cause.
The same tester killed, cut off and wiped hosts at the first enforcement of 52 outbreaks, replayed vouchers after revocations and rotations, and flooded hosts with false ones. No promise broke.
