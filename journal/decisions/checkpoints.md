# Checkpoints: catching up in a fleet that is years old

A checkpoint is an ordinary log entry that holds the hash of the state, so the certificate of its block is the 2f+1 signatures on it.
A new or wiped host trusts one recent committee, its anchor, and learns the later ones from handover certificates, which now cover the next committee.
Ordinary hosts keep the last 10 MB of blocks, and drop older ones only when 2f+1 of 31 archivists say that they hold them.

*[A later entry](cumulative-certificates.md) supersedes the last section: hosts now check far fewer seals.*

## The problem

A restart applied every block and checked f+1 seals for each handover, and a new host checked every certificate. An outside run measured
93 ms and 190 ms of CPU after 100 rotations, and extrapolated 6 s and 9 s for a year. Every host also kept every block for ever.

## Who signs a checkpoint, and how

| Option | Why not, or why |
|---|---|
| Members sign it in messages of their own, as in PBFT | Needs collecting, resending and storing. At a handover the signers erase their keys, so a crash at that moment leaves a gap for good |
| Every vote covers the state's hash, as in CometBFT | Every host would have to encode and hash megabytes before it could check a block, and an independent verifier would have to copy our encoding |
| **An entry, which members propose when it is due** | No new messages and no new way to stall. It is two lines in the committee's code, and `cordon audit` recomputes each one |

These were reasoned, and only the last was built.

## What a new host trusts

Signatures on a checkpoint are worth nothing until the host knows who the committee was, and that is what it used to learn by walking the log.

- *Trust the checkpoint's own hash.* Then peers must still hold that very snapshot. A token that is a week old would fall back to the whole log.
- *Ask many hosts, and take the majority.* Any number of ordinary hosts may lie.
- *Let a vote cover the nominees, and work out the next committee from the acceptances in the block.* We nearly built this. Meanwhile the rules for
  substitutes changed so that a `Replace` can complete a handover, which it would have got wrong.
- **Let a handover's votes cover the next committee itself.** A voter applies the batch to a cheap copy of its chain to find it. It does not depend on the rules of
  rotation, and a handover then takes 2.5 KB to prove.

So an anchor can be of any age. It costs one certificate for each term since, and protects against every committee before it.

## Signatures keep their own certificates

The signers of a checkpoint need not have replayed anything, so a host fetches the original block of each signature in force, with its committee's keys.
That is the part of catching up that still grows, with the number of blocks that hold signatures.

## Pruning

We chose to copy the live records to a new file. Punching holes would have kept the offsets, but each kept record pins a page, and the file's size grows for ever.
The store is copied only once a fifth of it can go.

Sitting members could keep the whole log, as they do the evidence. But each new member would check every certificate of the fleet's life, every hour, while it votes.
Archivists by rendezvous hashing would all be displaced at once when a fleet grows a hundredfold. So the duty stays with a host until it leaves.

**What we got wrong.** At first a host pruned whatever the checkpoint allowed, since we took it that 31 archivists would not all be away for weeks. With a checkpoint
every two blocks the simulator needed only a partition: in 7 seeds of 40,000 the archivists were all cut off, the rest pruned, the archivists came back by state transfer, and
saved blocks were gone. Now a host asks the archivists first, and one that lacks blocks also asks their signers.

## What it costs

`testing/bench/aged/measure.py` generates 10,000 signatures, 10,000 rotations and 100,000 hosts that joined and left (131,449 blocks, 255 MB), and ends just before
a checkpoint. Every founder is gone. It runs 66 real hosts with 31 seats and no network delay. These are medians of seven, and the worst in brackets, on 8 of 32 EPYC
cores while two other benchmarks kept the other 24 busy.

| | Signatures in 250 blocks | Each in a block and a term of its own |
|---|---|---|
| A wiped host is current, ms | 443 (472); again 429 (494) | 3,216 (3,607) |
| ... with no anchor, so that it checks 10,000 handovers (three hosts) | 3,733 (4,326) | |
| A new host, from `cordon join` to current | 1,661 (1,783) | |
| A restart's CPU, ms (aim 30) | 66 (85); again 58 (127) | 132 (135) |
| Own memory after a restart and after a wipe, MB (aim 10) | 6.9 and 9.0 | 10.0 and 17.7 |
| Disk, MB (aim 20) | 17.5, and about 20 just before pruning | 49 |
| An archivist's restart, CPU in ms | 473 (552) | 620 (678) |

The restart misses its aim. It took 80 ms at first, on a busier machine. We then packed the table of retired keys, stopped hashing each entry twice, and spared most hosts the search for
their custodians' evidence. In the first profile a quarter went to authenticating the 13 MB of the store, which we kept because it is how damage is found, and a sixth to the seals since the snapshot.

**The operator's commands still read the whole log.** `cordon token create` took 102 s with an empty cache, and 8 s with a full one.

## Many hosts catch up at once

A profile of one host that was 250 blocks behind had the seals at over half of its time. They cannot be skipped, and they ran on the engine's thread, so a certificate of confirmation
waited behind every page. A page is now checked on a thread of lower priority, in larger batches, and the host asks for no other copy of it meanwhile.

`testing/bench/backlog/crowded.py` ran the two scenarios with 500 hosts, three times each. Its pinning failed in these runs, so **the hosts had 12 cores, which is 42 to a core and not 83.**
The lab made 179 to 222 blocks of the 10,000 signatures. For the datacenter, 400 of the 500 hosts were cut off, since on many machines a datacenter fills whole ones.

| | Before | After |
|---|---|---|
| A power cut: the slowest host is current, s | 3.1 to 3.2 | 2.9 to 3.1 |
| ... the worst time to immunity meanwhile | 0.9 to 1.0 | 0.5 to 1.0 |
| A datacenter: the slowest host is current | some never, within the run | **12.1 to 13.9** |
| ... immunity for the outbreak that begins 0.5 s after the cut ends | 3.0 to 11.8 | 0.4 to 0.9 |
| ... and for the two after it | 10.5 to 17.0 | **3.3 to 7.7** |

One later run of the power cut was pinned, at 83 hosts to a core, but on cores that other work was using too (a load of about 150 on 32). The slowest host took 7.3 s
and all three outbreaks were late, at 2.2 to 3.7 s. That says little either way, so 83 to a core is not shown.

So at 42 to a core the power cut keeps its promises, and **the datacenter does not.** Twelve seconds is several times what the seals account for, and we have not found the rest. Our guess is the evidence:
among 500 hosts each is a custodian of 120 signatures, which it fetches and replays as it catches up, where among 40,000 it has one or two. That is not tested.

**At 40,000 hosts both scenarios broke,** so that guess is at most a part of it. With 83 hosts to a core, the datacenter's hosts took 12 to 15 s, and after the power cut hosts took 9 to 17 s.
One core shared by 83 hosts gives each 60 ms of CPU in 5 s. An outside run measured 83 ms for a host to take such a log, and our own restart takes about 60, so
no tuning of the present design will do. A host must check fewer seals for the same signatures, and a restart must read less. Neither is built.
