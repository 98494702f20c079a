# A whole datacenter catches up

A host that is far behind asks one nearby peer at a time for the blocks that it lacks, and waits longer for the first peer than for later ones.
It announces its progress only when it has finished or stalled, so that a host which is asked is free to answer.
This sped up the return of a whole datacenter, but on crowded machines a backlog of some 60 certificates still missed the 5 s deadline, because every host checks every seal.

**Superseded in part.** [Checkpoints](checkpoints.md#many-hosts-catch-up-at-once) has the later work on many hosts catching up at once.

**The problem.** 3,333 hosts come back 1,000 entries behind, on 16 cores, among peers that lie about their height.
They have 5 s, which is 24 ms of a core each. [The first fix](crowded-gossip.md) had the datacenter fetch its pages from
afar only once, and took it from 10 s to 5. On slower machines it then took 9.

## What we had wrong

**The scenario.** We had thought of its backlog as 20 certificates, as its twenty waves of bugs suggest. But a crowded fleet makes three blocks of
each wave, so the backlog is 50 to 75 certificates. Every host checks every seal, at 10 µs each: 16 ms for 73 certificates, and more when a third
of the machine's time is stolen. So the checks alone take most of the 5 s. We have kept that scenario as it was, and added
`datacenter-20-behind` for the size that we set out to meet. `result.json` now gives the count.

**The rest of each host's 38 ms of CPU.** A profile put the checks of seals at 42%. Each host received 310 datagrams where 95 would do, took 430 page
faults and started four threads. A neighbour that had announced the first page was by then busy checking the second, and
queued behind 200 others for a core. So it looked dead, the host asked the next neighbour, and all of them answered in the end.

## What we tried

| Change | Why |
|---|---|
| A host tells its neighbours only when it has finished, or has stalled | So that whoever is asked is free to answer |
| The first peer asked gets four push times, and later ones one | Long patience for all would let five swallowers in a row take 4 s |
| The sender of the first page gets as long for the second, once | If each page renewed it, a slow liar could set the pace |
| An answer that brings nothing ends the wait for it at once | Liars who answer then cost nothing |
| ... and its sender rests for 2 s | Without this the fleet asked its liars five times as often |
| No threads for the first 200 certificates | On shared cores they only add faults |

One run each, at 40,000 hosts on the same two machines:

| | Certificates | Half of the hosts, ms | The last, ms |
|---|---|---|---|
| Before | 70 | 6,689 | 8,961 |
| All but the rest for liars | 62 | 5,267 | 7,311 |
| ... and a burst of bugs shares its second block | 60 | 4,767 | 6,458 |
| The same, in six waves | 23 | 2,175 | 3,417 |

[The benchmarks](../../docs/benchmarks.md) have the final figures.

**A fix that was no fix.** For one commit a host shunned any peer that sent an empty page, which is how the lab's liar answers.
The independent review pointed out that a page of stale junk does the same harm and would not be shunned: we had
disarmed the test and left the attack. It was taken out again.

**Not taken.** The newest certificate of a term vouches for the whole hash chain before it, so checking only that one would
cut the checks to almost nothing. But a host serves what it has stored, and would then pass on certificates that nobody had checked.
