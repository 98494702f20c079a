# Catching up at 83 hosts to a core

A host that is far behind checks one certificate for thousands of signatures, because members who have replayed the whole log say so beside their precommits.
It enforces new signatures while it is still catching up, by following the handovers to the present committee first.
That brought a datacenter's catch-up at 40,000 hosts from 12 to 15 s down to 6.6 s, which **still misses the 5 s promise** there.

## The problem

At 40,000 hosts on 480 cores, a datacenter that had missed 10,000 signatures took 12 to 15 s, a power cut of the whole fleet took 9 to 17 s, and outbreaks meanwhile took up to 16 s
([the earlier entry](checkpoints.md#many-hosts-catch-up-at-once)). Each host has 60 ms of CPU in 5 s there, and the lab's own polling and the machine's network take about a third of that.

A profile of 2,000 hosts on one machine gave 127 ms for a host that catches up. Seals were about 58 of those, some of them for evidence, which a host of a small fleet copies more of. No other part was above 23.
So the seals had to go, and the rest had to be halved too.

## Fewer seals, under the same promise

A host must check the seals of 2f+1 members who have each replayed the signature. The last block's certificate proves the whole log by its hash chain, but its signers need not have replayed the earlier blocks.

| Option | Verdict |
|---|---|
| Faster checks of the same seals | They were batched already, at about 7 µs a seal. Half of that is unpacking a point, which no library does faster |
| BLS aggregates | Smaller, but hashing each block to the curve costs about as much as its 21 seals do in a batch |
| Check each block's seals only when a request first needs one | The host would install what it has not checked, and would pass on certificates that a liar had spoiled |
| A member may vote only once it has replayed the whole log | It needs no new format, but one lost candidate would stop the log for good |
| Members seal ranges of blocks in messages of their own | It needs collecting, storing and a second flood |
| **A second seal beside the precommit, which says that the member has replayed the whole log** | No new message, and nothing to spread: it becomes the block's certificate. Without it the block gets an ordinary one |

These were reasoned, and only the last was built. Blocks that a later certificate covers travel and are stored without their own, which also cuts a catch-up from about 540 KB to 200.
[A second reader](../runs/cumulative-review.md) found that the hash chain did not say where blocks began, so a liar could move entries between the blocks of a run. It does now.

## Each attempt

Six machines of 8 cores with 4,000 hosts, of which one whole machine was cut off. Each row is one run, and the machines differed from run to run. The builds drew evidence replicas as if there were 40,000 hosts.

| Build | Slowest host, s | Worst outbreak, ms | Stolen, % |
|---|---|---|---|
| Cumulative certificates; the guard shares the log's table of signatures | 9.0; again 7.2 | 8,510; 6,717 | 17; 44 |
| Pages checked at niceness 19 instead of 7 | 9.2 | 8,721 | 11 |
| Looking ahead; a 40 ms wait for cumulative precommits; segmentation offload | 8.4 | 3,366 (one host) | 7 |
| Peers get longer when checks are slow; the check holds no lock on the members' keys | 7.5 | 1,086 | 5 |
| The vector code that the real build has; the write put off; one search for each signature | 7.6 | 2,858 (one host) | 19 |

Then one thread was made to serve a whole catch-up, at niceness 14, and to free nothing of the engine's. That build, 32a45b5, ran once at 40,000 hosts:

| | Before | After | Promise |
|---|---|---|---|
| Datacenter: slowest host, s | 12 to 15 | **6.6** | 5 |
| ... hosts over 5 s, of 3,333 | 3,329 | **1,472** | 0 |
| ... worst outbreak, ms | 16,041 | 1,460 | 2,000 |
| Power cut: slowest host, s | 9 to 17 or more | **5.8** | 5 |
| ... hosts over 5 s, of 40,000 | 39,972 | **283** | 0 |
| ... worst confirmation, ms | 4,922 | 111 | 1,000 |
| ... worst outbreak, ms | 13,937 | **2,357** (9 hosts) | 2,000 |

The lab packed the signatures into about 165 blocks in these runs, where we wanted about 250. On the six machines it made 230 to 290.

## What we guessed wrong

- **That outbreaks were late for want of a core.** We lowered the checks' priority, and nothing improved. The packets' timestamps then showed that the certificates had not arrived at all. The cut had lasted long enough for
  the datacenter's members to be replaced, so its hosts could not check the new committee's certificates, and did not pass them on. [Looking ahead](../../docs/protocol.md#looking-ahead) cured that.
  Writing it showed that a wiped host also accepted confirmations from a committee older than its anchor, which it no longer does.
- **That the lowest priority is free.** A thread that gets no core keeps whatever lock it holds. One host waited 3.4 s with its engine hardly in the queue for a core. We found one such lock, on the members' keys.
  The next late host we put down to the allocator's and the memory map's locks, which is a guess.
- **That nearly every certificate would be cumulative.** It is about nine in ten in a calm term, but a new member needs seconds to copy the evidence, and its quick precommits made 30 certificates in a row ordinary. Hence the short wait.
- **That the seals were the whole cost.** Removing them halved it. What is left is spread thinly: of about 70 ms, seals take 12, page faults 8, the network 16, and answering the lab's polls 10.
- **Our own builds.** To get frame pointers we set `RUSTFLAGS`, which silently dropped the flags for AVX-512. The first four rows above are of builds with slower seal checks.

## The power cut

Ordinary hosts never synced their logs, so a power cut in the lab took all or part of every store, and the whole fleet fetched it again from 31 members. A host now syncs once the log has been quiet for three seconds,
if it has more than a page to lose. Two thirds of a store, and a quarter of a restart, were certificates of confirmation for signatures that had long been ordered. Those are now dropped before they are written.

## What it cost the main job

Little or nothing. These are 2,000 hosts on a quiet machine of 32 cores, with the two builds run in turn, three times each. The times are to the last host, in ms: the median outbreak and then the worst.

| | Before (105d893) | After (32a45b5) |
|---|---|---|
| `no-faults` | 143, 190; 138, 166; 136, 169 | 136, 162; 136, 163; 135, 160 |
| `thirty-bugs` | 308, 732; 390, 1,439; 315, 594 | 402, 807; 341, 649; 333, 676 |

The second run before and the first run after lost up to 15% of their time to the hypervisor. In that run before, one bug took 1,315 ms to confirm, which **breaks the promise**, and we have not looked into why.
In the calm runs the median of `thirty-bugs` is about 8% later now. A wiped host keeps 11.7 MB where it kept 9.0, probably because the allocator now keeps freed memory.

## What we did not do

We left the lab's polling as it is, although it takes about a quarter of a machine while hosts catch up. It is part of the test, and by our estimate the datacenter would still take over 5 s without it.
