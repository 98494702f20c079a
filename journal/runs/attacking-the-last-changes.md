# Attacking the last changes

A reader who wrote none of them went through the changes to the protocol and the agent since f6e7cf17. The machine was crowded, so real times mean little.

## What broke

- **A revoked signature came back.** One of the fresh seeds found [an older bug](../bugs/revoked-again-after-restart.md#a-quorum-that-is-one-block-behind).
- **One liar could hold up a host that was far behind.** Since 0a870c6f, senders that had once proved a committee shared one request. One that had answered slowly could then keep it for 3.8 s, and a true certificate waits only 2 s. No sender counts as proven now.

## The runs

| Run | Result |
|---|---|
| `fleet`, 40,000 hosts, four kinds of traitor, 30, 70, 90 and 99% silent, seed 771 | All 16 in time. The last host enforced after 1,409 ms at worst, and logged after 1,480 |
| `globe`, 40,000 hosts at 12 sites, two seeds | With traitors, junk and 30% bad relays the last host took 138 ms, and with 99% silent 1,217 |
| `sweep`, 7,800 fresh seeds with four seats, in twelve ranges | The one failure above |
| The 14 fuzzers, 10.3 million inputs | No failure |
| Eleven planted bugs, most of them in the checks of certificates | All found. The others were not run |
| Six real fleets of 100 hosts, with 3% loss, 30% bad relays, a traitor, damaged and empty disks, cuts, rotations and a power cut | No wrong answer. Five of 132 outbreaks took 1.4 to 1.6 s to confirm. Each began as more than f members were starting |
| A fleet of an unprivileged user, who may not raise any priority | No promise broke |
| 55,000 junk datagrams a second, to an agent that shares a core with a busy loop | The agent took 0.24 of the core. Its turns had the highest priority at f6e7cf17 too |

A start that checks only the last block's vouchers was read, and no hole was found. The last certificate and f+1 seals of each handover are checked as before.

## A fleet that confirmed nothing

Two tests of `liars.rs` once confirmed nothing in 11 s, while the machine's load was about 700. Their hosts used 0.2 cores, and their logs were not kept. Their scenarios then passed 25 runs each.

It was probably no lack of processor time. On one core, beside eight busy loops at niceness -20, the same fleet got as little, and confirmed within 1 s.
All of one user's sandboxes share a limit on descriptors in flight, and other fleets were running. With that limit used up for 15 s, the run looked nearly the same. But its detectors then got no answer within 10 s, which had not happened, so the cause is not proved.

A detection's wait for its own host's replay thus has no time limit, and its detector must send it again if it gives up. The tests now wait up to 120 s for a late signature, through the scenario's `patience`.
