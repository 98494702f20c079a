# The new protocol under load

[The pulse](../decisions/pulse.md) and [the new intake](../decisions/intake-without-feedback.md) were designed in virtual time. This entry has their first measurements on real cores, and what we changed afterwards. Most of the aims for load are missed.

## The runs

`testing/bench/load/measure.py` ran 2,000 hosts on 32 idle EPYC cores. Each new commit ran in turn with 388460d0, three times. Times are the median and the worst outbreak, in ms.
Between the two series came vouchers for every signature, pulses down the tree, and thinner retries.

| `thirty-bugs` | 388460d0 | 15a7a1ab | 388460d0 again | 8f3d3f2a |
|---|---|---|---|---|
| Runs that broke a promise | 3 | 0 | Not kept | **3** |
| Last host | 435/2,972, 399/1,327, 388/999 | 342/704, 378/910, 328/726 | 798/3,157, 408/3,899, 418/1,400 | 420/1,560, 401/1,293, 382/1,308 |
| Confirmed, worst | 2,021, 692, 676 | 571, 805, 608 | Not kept | 1,399, 1,033, 869 |
| CPU, s | 501.7, 446.0, 439.4 | 379.9, 404.4, 374.6 | 585, 508, 464 | 406, 397, 392 |
| Datagrams, millions | 4.53, 4.17, 4.15 | 2.71, 2.84, 2.79 | 5.2, 4.8, 4.2 | 2.47 |

| A lone signature | 388460d0 | 15a7a1ab | 388460d0 again | 8f3d3f2a |
|---|---|---|---|---|
| Last host | 140/145, 140/156, 138/146 | 168/234, 134/136, 130/140 | 140/155 | 170/176, 192/265, 168/179 |
| A host's CPU, ms | 3.53, 3.27, 3.18 | 2.30, 1.91, 1.80 | 3.4 | 2.5 |
| Datagrams a host | 36 | 18.6, 14.4, 14.5 | 36 | 18 |
| An idle host, ms a second | 0.71 to 0.82 | 1.11 to 1.23 | 0.77 | 0.89 |
| An idle member, ms a second | 35 to 42 | 14 to 16 | Not kept | 15 |

The second series is worse than the first in everything but idle cost and the datagrams of `thirty-bugs`. A voucher adds a trip between the members, and a lone signature is confirmed after 82 ms instead of 50. The three changes were not timed apart.

## Why the burst at 27 s is the slowest

In every run the slowest outbreak began between 27.2 and 28.3 s. The scenario's storms have `real_every = 4`, so in the fourth burst all three use the real parser, with inputs of up to 64 KB instead of 1 KB.
Some 750 detectors then replay such an input, and do so again a second later for their log lines. Each datacenter's submitter sends one to 22 hosts for a replay, and to 31 members.
The slowest outbreaks waited 520 to 715 ms for their witnesses, which ran at the same priority as all of that.

## Where the CPU goes

At 8f3d3f2a the members take 77 s of about 400. Idling accounts for about 73 s, which is 0.89 ms times 2,000 hosts times 41 s. The script leaves out the fleet's first start and the lab's own process, but counts the 1,000 restarts and the answers to the lab's probes.
We have no profile at that size. This one is of 675b475a with 300 hosts, on eight cores that other work was also using. It includes the lab.

| | Share of samples |
|---|---|
| Main threads, in the program and its C library | 47% |
| Main threads, in the kernel | 25% |
| Sandboxed code | 15% |
| Workers, apart from that | 7% |
| The API's threads | 3% |

No function had more than 4%, so only fewer messages and replays can halve it.

**That run collapsed.** It sent 6.5 million datagrams, more than 2,000 hosts do when they keep up, and took 40 s to confirm. Traffic on starved cores is therefore not flat.
Ordinary hosts sent 4.5 million of those, and ran 48,000 replays for each other. One loop that remains is outside the protocol: a guard reports each exploit that it meets before the signature arrives, and the lab keeps sending variants. It held 4,273 requests in that run. We did not measure that loop's share.

## What we changed

Neither has been timed by itself. With both, one of three runs on the 32 cores kept every promise, and the last host took 427/1,411, 407/887 and 396/1,354 ms.
The slowest outbreaks then spent 365 to 400 ms between admission and confirmation. The gap between certificates is 300 ms, and we have not tried a shorter one.

| Change | Why | The other option |
|---|---|---|
| A witness at work has its submitter's priority | It was the slowest stage | Lowering the detectors' priority would also slow a lone detector, which cannot know that it is alone |
| A member lengthens its waits by its own lag | One that waits for a core cannot tell loss from delay | The agent used to drop repeated votes. It had to know each kind of message, and missed seals and requests for proofs |

## A quarter of the cores

On 8 cores, those 2,000 hosts confirmed 16 of 150 signatures in 146 s. We reproduced that with 450 hosts on four busy cores, of which they got about three, and counted each kind of message.
We had suspected late pulses, but polls, answers and grafts were 3% of the datagrams. Claims, candidates, checks and their answers were about two thirds. As the lab's variants reached them, 258 hosts were submitting at a raised priority, and the members got 29% of the time.

| | Signatures after 40 s | Most datagrams in 5 s, thousands | Claims, thousands |
|---|---|---|---|
| Before | 30 | 597 | 1,063 |
| A host that lags paces its retries | 8 | 387 | 352 |
| Members' niceness lowered by 15, not 10 (chosen) | 89, 43, 90 | 486, 550, 481 | 259, 523, 256 |
| Both, and a late host that lags defers new detections | 60, 92, 92 | 401, 415, 454 | 162 at most |

The priority brings the signatures. Pacing cuts the claims, which grow with the fleet, but showed no gain in signatures, and by itself did worse. The runs are noisy, and none cleared its backlog within the 50 s that we gave it.
Deferring has a price. A host that lags by 20 ms or more, and has a detection that cannot be confirmed, may hold a new one for several seconds.
So pacing and deferring were taken out again: they had shown no gain in signatures, and nobody had tried liars against them. Commit cb47ed3c has both.
With them, 2,000 hosts on 8 idle cores confirmed all 150 bugs within 38 s each, and the last host took 82 s. On 32 cores the worst outbreaks of three runs took 4,475, 1,026 and 1,736 ms, and only the second kept every promise.
The hypervisor withheld 243 CPU seconds during the first of those and the run on 8 cores.

`testing/bench/load/goodput.py` then offered 200 hosts on four cores 25, 50 and 100 bugs a second, once. They confirmed 24, 32 and 42 a second, and had logged all 0.8, 3.0 and 15.3 s after the last offer.
At 500 a second the run had not ended after about a minute, so goodput at ten times the capacity is unknown.

## Without the pacing

388460d0 and bfabd5dc ran in turn, with 2,000 hosts on 32 idle cores. Each cell has the three runs in order.

| | 388460d0 | bfabd5dc |
|---|---|---|
| Thirty bugs: late outbreaks, and late logs | 15 and 26, 24 and 26, 4 and 12 | 2 and 4, 0 and 2, none |
| ... worst confirmation, ms | 2,126, 2,096, 1,223 | 1,554, 912, 729 |
| ... worst last host, ms | 3,083, 3,159, 1,655 | 2,040, 1,106, 955 |
| ... CPU, s | 532, 507, 502 | 433, 421, 403 |
| A lone signature: median last host, ms | 142, 144, 149 | 195, 172, 205 |
| ... worst, ms | 152, 150, 162 | 291, 190, 249 |

Commit 15a7a1ab, from before every signature needed a voucher, did better on both. We did not measure the changes since then one by one, nor bfabd5dc on 8 cores.

## Not tried

- Wake no API thread for a certificate on a host that has no native service. That could save 3% at most.
- Keep the fault from a detector's first replay, so that its log line needs no second one.
- Have a storm's submitters claim before they send a large candidate, so that each member gets one copy and not twelve.
- Send certificates only down the tree. The flood is about eight of a host's datagrams, but without it each dead relay costs a pulse's wait.
