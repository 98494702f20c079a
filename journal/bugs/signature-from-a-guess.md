# The guard could report a fault that only its own guess caused

Ids: agent-16. Fixed.

**How it showed.** A program read one byte past a block, and divided by it or used it as an index. The native program ran without harm. The sandbox gave the read a zero, and the guard
reported the division or the write that followed. Every host then blocked the request, with no detector and no attacker. This is [agent-9](guard-reports-harmless-read.md) by another route.

**Cause.** The guard withheld the read, but not the faults that came of its manufactured value. The first fix tried four values, and took equal traces as proof that the bytes were discarded.
A program that picks out one value of several bytes by masks or 64-bit arithmetic has equal traces too.

**Fix.** A fault that follows such a read is reported only with a proof that it does not depend on the bytes. Otherwise the request is unchecked (`faulting_read`). There are two proofs:
a [taint run](exploit-behind-one-value.md) reaches the fault, or there is one unknown byte and all its 256 values trip the fault. Reading the rule for other gaps found these, which are closed too:

| A fault was reported although it needed | Now |
|---|---|
| A freed block to keep its bytes, where glibc writes a pointer | Those bytes are unknown, like those outside an object |
| A guess, if a certain fault came first. The guard reports the second once the first is revoked | Each bug that follows a read needs a proof |
| A string with no terminator to end within one more byte | The probes add two bytes to it, so 256 values prove nothing |
| A second byte, which the program reads only if the first is zero | The bytes are counted in every run |
| One byte to change between two reads, as it does to end a search | Its 256 values then prove nothing |
| A guess to make a tolerated write longer | The proof must cover the whole run |

**What this does not cover.** A detector can get such a fault confirmed, just as it can the read itself. The program does have that fault on a server with those bytes beside the object, and no replay can tell whether
a real one has them. If members refused such evidence, no real exploit that uses what it over-reads could get a signature. Likewise, with `short_read_bytes` the guard reports a long read even if its guesses made it long. These, and a guess during start-up, are [agent-37](guesses-that-are-signed.md).

**Test.** The tests in `crates/sandbox/tests/reads.rs` whose names say that a fault is not reported, and `testing/known-bugs/cases/sandbox/signature_from_a_guess.py`.

**Cost.** Such a request takes three more short replays, and then a taint run or up to 255 more. A real attack that first compares several unknown bytes, or uses what it reads from a freed block, is unchecked and not held,
unless its bug has a signature. So `--fail open` passes it until a detector reports it.
We screened 14,476 variants from the 25 services of [the trials](../../testing/trials/README.md), with the default settings and no signatures. Of the 9,936 that had a fault to report, 321 no longer have, and 234 of those are of two services. None became clean.

**The trials** ran once at full size with this fix and those of sandbox-24, agent-35 and agent-36, in a debug build, with a load of about 10 for each core.

| Trial | Variants that got through | Legitimate inputs blocked |
|---|---|---|
| The set `first`, seed 1 | 0 of 108,000, together or alone | 10 of 1,020,000, all mutated ones for `feeds`, as in [the blind run](../runs/trials.md#the-first-set) |
| nginx | 0 of 10,002 | 0 of 100,000 |
| Redis | **1** of 10,002, so the trial failed | 0 of 100,000 |

That variant passed as unchecked when the proxy's 2 s ran out. Checked by itself on the same machine, it took 0.2 to 0.3 s, and its bug was found. The load is the likely cause, but that is not proved.
