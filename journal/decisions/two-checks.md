# Two checks for a lone signature

A leaf checks a lone signature's voucher and its block, and seldom its certificate. The block begins at once, and a host that is behind checks several blocks under the seals of the last.
A multi-signature was timed and rejected, and so the target of one check is still missed.

## What a leaf gets

These are counts for the median leaf in virtual time, with no loss and 80 ms between the farthest sites, at five phases of the pulse.

| | Before | Now |
|---|---|---|
| Vouchers received, checked | 2, 1 | 2, 1 |
| Certificates received and checked | 1 | 0, in at least four phases of five |
| Blocks received and checked | 1 | 1 |
| Messages sent | 1 | 0 |

A lone signature starts no new hash chains, before or now. The block and any certificate arrive with a pulse, so only the voucher wakes the leaf.

`host_cost.py` ran 500 real hosts in two datacenters, once with each program, on four cores that tests were also using at a low priority. The new program has all of that day's other changes too, such as fewer threads.

| The median host | 10f9e236 | 816a1960 | Target |
|---|---|---|---|
| A signature: processor time, ms | 2.84 | 2.34 | 0.5: missed |
| ... wake-ups | 11.3 | 5.3 | |
| ... datagrams, of which the block has three | 8.3 | 6.0 | 3: missed |
| An idle second, ms | 0.29 | 0.31 | 0.3 |
| The last host, ms | 268 | **368** | |

**The last host was later.** The likely reason is that 31 members share those four cores, and now order the block while the voucher spreads. That would be about 10 ms on 32 cores, and nothing where members have machines of their own. We did not measure either.

Among 2,000 hosts on 32 idle cores it is no later. 10f9e236 and 6f687905 ran there three times in turn, so this is the gain of all that day's changes together.

| The median host | Before | After |
|---|---|---|
| A signature: processor time, ms | 2.63, 2.65, 2.53 | 1.62, 1.76, 1.74 |
| ... wake-ups | 6.0, 6.0, 5.9 | 2.1, 2.1, 2.0 |
| ... datagrams | 5.1 | 4.1, 4.4, 4.2 |
| An idle second, ms | 0.31, 0.34, 0.33 | 0.32 |
| The first host, ms | 64, 62, 62 | 61, 59, 60 |
| The last host | 145, 151, 148 | 145, 149, 144 |
| ... in the worst of eight outbreaks | 180, 207, 165 | 159, 158, 155 |

## Each change

**A beat names no certificate that the member's log has overtaken.** A leaf needed the certificate only for its number, which the next pulse showed. Once the block has every signature of the certificate, its height says as much.
The branch keeps the certificate, and sends it only if a pulse names it. By itself this spares the leaves in two or more phases of five. 0.3.0 reads such a beat as one that shows less than it has.

**The block begins at once,** if the member knows of no other bug. It used to wait 200 ms, so that the certificate had the fleet's cores to itself, and leaves now get neither until the next pulse. A beat must then fall within one trip to name the certificate.
Among 25,000 real hosts 340 ms apart, the first log had taken 0.8 to 1.3 s.
It still waits while a join does. At first it did not, and the audit found a signature ordered 68 ms ahead of a join that had come half a second earlier, each in its own block.

**A parent's blocks wait until the socket is read.** Each used to be checked as it was read, and to force the check of whichever certificate was waiting. A leaf that is three blocks behind now checks 21 seals for them, where it checked 63.

## Ordering at once tipped a backlog over

`hundreds_of_large_detections_with_dead_witnesses_are_soon_confirmed` went from 5 s to 20, against a limit of 12. We first blamed the pacing of blocks, and then ordering at once amid a backlog, and were wrong both times.
A host that members have refused pauses for a second, and saved up its budget meanwhile. It then sent 65 candidates to members that had room for 17, and paid again for each that was refused. Whether that began was luck.

| All are confirmed after, s, with the cut 0, 130, 260 and 390 ms longer | | | | |
|---|---|---|---|---|
| The block waits 200 ms | 5.3 | 6.3 | 10.0 | 10.8 |
| At once | 19.9 | 19.8 | 16.5 | 19.9 |
| ... and its block starts no gap | 15.8 | 19.8 | 10.8 | 15.7 |
| ... or a copy that replaces a refused one is not charged | 12.3 | 12.3 | 12.3 | 12.4 |
| **... or a refused host saves up no budget** | 9.6 | **12.2** | 9.6 | 9.7 |

The first column is the test. The second is still over its limit, so the cure is not complete. A window of candidates in flight would be.

## A multi-signature

The commit *Time a voucher that is one MuSig2 signature* has the program, on libsecp256k1. Each time is the least of 300 on a loaded machine, with warm caches.

| | µs |
|---|---|
| A host checks today's voucher | 252 |
| It checks one MuSig2 signature | 34 |
| ... after combining the keys of those 21 signers of 31, as the library does | **550** |
| ... or after only adding them, which needs proofs of possession and a scheme that the library lacks | 6 |
| A member checks the 21 parts, to name a traitor | 1,261 |

With the reviewed scheme a host would pay twice as much as today, since each voucher has other signers. With our own it would save 0.2 ms, which is 55 ms at 260 hosts a core.
But the signers must be known before anyone signs, and that takes a second trip, of 130 ms or more worldwide. One silent signer starts it all again, and [a restored member could reuse a nonce](hash-chains.md#a-multi-signature-was-not-built).

## Not built

Each is reasoned.

| Idea | Why not |
|---|---|
| Separate chains for the height and the certificate's number, to keep pulses hashed in a burst | A number of 0 is true only beside its own height, and a liar could pair it with an earlier one. A third kind of chain would mend that, for 22 of a burst's 138 seals a second |
| Round 0 proposes the newest certificate's list | It would split less often. But a signature would wait for both gaps, which is about 970 ms at worst, as against 780 with a wasted round |
| Fewer pulses | Liars could then keep news from a host for over the second that the deadline leaves. An idle leaf wakes twice a second, and its profile is flat |

## The log can still be late under censors

The simulator's random stream in `daemon/flush.rs` was restored earlier, and the test that once took 980 ms passes. Nothing was changed for that miss.
On fresh seeds, `cordon-sim deadlines --first 5000 --seeds 24 --only "Stream(100), Lab(Censor)"` ordered one entry of 111 after **1,334 ms**, in seed 5002, and the rest within 741. Before these changes the worst of 109 took 716.
A later trace showed [a censoring steward](../bugs/split-rounds.md), and no part for ordering at once.
