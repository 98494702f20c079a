# Checkpoints: catching up in a fleet that is years old

A checkpoint is an ordinary log entry that holds the hash of the state, so the certificate of its block is the 2f+1 signatures on it.
A new or wiped host trusts one recent committee, its anchor, and learns the later ones from handover certificates, which now cover the next committee.
Ordinary hosts keep the last 10 MB of blocks, and drop older ones only when 2f+1 of 31 archivists say that they hold them.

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
