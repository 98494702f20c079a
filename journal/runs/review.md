# A review from the attacker's side

Readers who had written none of the code attacked it in six reviews, looking for what the simulator, the fuzzers and the models do not ask.
They found no way to fork the log, lose an entry or escape the sandbox, but they did find ways to get a false signature, to slip a variant past the guard, and to waste a host's time.
This entry lists each finding with its fix, and those that were left open.

**Superseded in part.** [Holding a request](../decisions/holding.md) has replaced the aliases that the fourth and fifth reviews tested, and protection [no longer waits for the rounds](../decisions/confirm-first.md) that the last review attacked.

**The problem.** The simulator, the fuzzers and Spin ask whether a false message does harm. They do not ask what
*true* messages cost when a peer repeats them, what a seal is worth long after it was made, or whether two
crates agree on a limit. So the code was read, by someone who wrote none of it, with those three questions.
Malachite's driver was read too, for panics that a vote could reach.

No way was found to a false signature, a fork, a lost entry, a remote panic or an escape from the sandbox.
That is a reading, not a proof. The sandbox's instrumenter and C library were not read.

## Found, shown and fixed

The first seven attacks have tests that failed before the fix (`crates/protocol/host/tests/host/hostile.rs`, and `partitions.rs`
in the simulator). The last was shown by hand on 100 hosts, and has a test in `captures.rs`.

| Attack | Before | Change | After |
|---|---|---|---|
| Pause the committee for 40 s. On waking, each member seals a reconfiguration vote against all the others | 6 of 7 seats changed hands | Silence counts only from when a member last found more than f seats quiet | None |
| One host pulls pages as fast as it can | It got 1,063 pages in 4 s, and a straggler 0 | Each asker gets a small ration, once the shared allowance for answers is spent | The straggler gets 250 or more |
| Pull the newest block, which skips the allowance but was charged to it | The debt had no limit, so pages stayed refused after the flood | No charge beyond the limit | Served a second later |
| Have a witness replay one true bug 64 times | A detector waited behind them | The fourth goes behind trusted work | It waits for 4 at most |
| Answer a pull with 200 forged blocks | 600 seals checked in one step, at 4 seats | The first certificate is checked alone | 3 |
| A traitor sends a forged proof of a reconfiguration vote 100 times | 301 seals checked | One try for each entry and seat | 4 |
| A nominee accepts with a retiring member's public key | That member never erased it | Only its own seat keeps a key alive | Erased |
| Pad an exploit to 5 MiB, for a service that takes 8 | 202, and not confirmed in 12 s: no message holds it | 413 above 4 MiB | Refused |

The first attack is worse than the test shows. The seal on a reconfiguration vote has no date. So f traitors could save the seals of f+1
correct members who were each cut off at a different time, and then unseat every correct member and none
of their own. Dating the seals needs a shared clock, and tying them to a height does nothing when the log is idle.

## Options that were not taken

These were weighed on paper, and not built.

- **Witnesses submit what they replay**, which would use up the liar's bug. That turns each detector into 17 submitters,
  and in a backlog they would fill the room that honest detections need.
- **Only equal shares of the allowance.** Every new asker then gets a page at once, which is no bound when a
  whole datacenter returns. We also dropped rations that add up to the whole rate, because the shared allowance would then never recover.
  So rations get half of the rate, and the test's minimum, first written as 500 pages, is the 250 that this promises.
- **Refusing services that take over 4 MiB.** Their guards work, and so do smaller captures.

## Left open

`docs/threat-model.md` lists each. The one with figures is padding. On 100 hosts on one machine, in a debug
build at a load of 85 on 32 cores, one run each, from the detection to the entry on that host:

| Input | 100 B | 64 KiB | 256 KiB | 1 MiB | 2 MiB | 4 MiB |
|---|---|---|---|---|---|---|
| Seconds | 0.06 | 0.33 | 0.21 | 2.09 | 3.21 | 5.07 |

A detector that trimmed its input before sending it would close this. Each fix above also only raises a price:
a liar gets three replays for each true bug that it has, and some dozens of greedy hosts can still take every ration.

## A second review

This review read what came later: freshness certificates, pages in flight, the flood, spacing, the certificate check with unpacked keys,
the wait before an eviction, and the sandbox's quick copy with its runtime. The instrumenter's naming was not read,
nor most of the C library, and the memory that keeps what overflows was only skimmed. Again no way was found to a fork, a lost entry or an escape. Two ways were found
to a signature for a bug that does not exist.

| Found | Shown by | Change |
|---|---|---|
| Two small arrays share an 8-byte granule, so poisoning one by hand makes a legal write to the other a fault | 2 of 20 correct programs, written to probe the new runtime. AddressSanitizer passes all | Objects are aligned when a program poisons. Now clean |
| `strtod`, `sscanf` and `%.*s` see nothing in the unbacked part of a huge block, and the program goes astray | 3 more of the 20 | They read it, or the replay ends as over budget |
| A revoked bug is still blocked if its request also runs out of budget | By hand, on 8 hosts | A lifted signature blocks nothing |
| A near liar that answers each pull with five true blocks sets the pace, since every far page is overtaken | 10,000 certificates took 17.4 s in place of 1.8, in virtual time | A distant challenger is asked for the whole window. Of 16 further patterns 14 take under 2.8 s, and **two still take 5.3 s** |
| A draw reshuffles the witnesses, so a true candidate in flight ranks as junk | A test of one member. On real processes it broke no deadline in 125 tries, since liars soon rank lower still | The list of witnesses no longer depends on draws |
| A member that loses its seat while it shows `lost` shows it for good | 3 hosts, in the run with real power cuts | It clears |
| A restart no longer checks seals, and `keygen --renew` keeps `disk.key`. So a block that an intruder planted outlives a change of keys | By hand: a block with seals of zeros was installed, where the build before refused it | A restart now checks each handover and the last block ([restarts.md](../decisions/restarts.md)) |

**Can two hosts disagree about a certificate?** One may check it with unpacked keys and another in a run of blocks. The
first library accepts only what ZIP-215 does: its coefficients bind every byte of the keys, the seals and the messages, and
it refuses a scalar that is not canonical. What it refuses goes to the plain check. So they agree, unless some crate
turns on that library's `legacy_compatibility`, and a test now fails if one does. A traitor can make every host pay for both checks.

**What the review missed.** It passed the freshness certificates as safe. Their author then found that a member attested its height once it was
*ready*, which a retired committee can bring about, and not once its own committee had answered. That is fixed and tested.

Left open: the lab's traitors never lie in freshness certificates, and never craft a seal that costs both checks. The simulator's do the first.

## A third review

This review read the restart's proof of its own log, the early recovery query, readiness during a handover, and the savings in polls, announcements
and priority. It found no wrong answer. Each of the three savings had a hole.

| Found | Shown by | Change |
|---|---|---|
| Anyone who claimed to have the next block raised a host's priority for a whole turn | One liar's junk got 1.9 core-seconds in 5 s at niceness -15 | Only a push that will be checked does, and a forger is then shunned. Now 0 |
| With three polls in four kept at home, a datacenter of liars could hide a block from a host that had missed it | The table below | Polls go to the whole fleet again |
| Changes of seats that nobody announced could add up to a long gap, which is pulled late | Reasoned | The third is announced |

One host's gossip in virtual time, in 12 datacenters of 300. It misses a block in a cut of 0.3 s, too short to notice, and liars answer
with the old height. The worst time from the heal to its first pull, in ms, and how many of 2,000 took over 4.9 s:

| Liars at home, and elsewhere | Before | Polls mostly at home, and early | Only early, as now |
|---|---|---|---|
| 20%, 20% | 2,600 | 2,670 | 3,050 |
| 90%, none | 2,140 | **7,700; 13** | 3,020 |
| All, 20% | 3,630 | **16,690; 142** | 3,440 |
| Half, half | **6,490; 4** | **7,270; 9** | **6,490; 4** |

The last row stays: each poll goes to a random peer, and a host has only about ten in 5 s, its own and others'.

## A fourth review: the guard's guesses

The *guesses* are a fault's [aliases](../decisions/naming-bugs.md), and the guard's second try with another value for a stray read.
This review read the sandbox's finer names, its aliases, the second try at a stray read, and overflows kept up to 1 MB.
It found no wrong answer, and changed no code.

| Question | Answer | Tried |
|---|---|---|
| Is a request blocked that trips no fault, or only tolerated ones? | None found. Aliases and the second try come only after a real bug | 300,000 requests with a tolerated write, read back by seven library functions: none got a name. Tolerance held across a constructor's callers |
| Are the faults real? | In the sample, yes | Of 1,500 faulty requests to `shapes.c`, `clang -O0 -fsanitize=address,local-bounds` stopped all. AddressSanitizer alone at `-O1` passed 253. The same run for `bugs.c` did not finish natively |
| Do hosts agree? | Yes, on one machine | 555,987 random requests to `shapes.c` and `bugs.c`, then shuffled on a second instance: the same outcomes, aliases included, and no panic |
| Is the shortcut in `strtod` right? | Yes | 1,000,000 strings against glibc: 18 differ. The 8 that were looked at are long hexadecimal numbers, which do not take it |

Left open:

- **A fault could buy much more time than it did.** The host's work for a failed check is bounded, but is not counted in steps.
  The table has services written to be slow; none of the real parsers was searched for such a request. It is [mostly fixed](#what-a-fault-costs).
- **Thirty overflows of 1 MB now use up the 16 MB that the host keeps**, where before the replay finished. That request is blocked,
  unless the overflow's signature was revoked or overridden. Then it is a cheap way to hide a certified bug that comes later.
- **Revoking a finer name may not let its request through.** An over-read by a block's owner is named apart from another function's overflow
  of that constructor's blocks, but still answers to the other's signature. The two used to be one entry; now both must be revoked.
- The memory that holds provenance is never wiped, and the look for a terminator at the end of a huge block can land in it. To change an outcome
  it would have to hold 256 bytes in a row with no zero, and we saw no way to that. It has since been closed.

| The guard's time for 64 KB, in ms (one run, busy machine) | Before | Now |
|---|---|---|
| A loop with no fault | 29 | 17 |
| One byte written past the end, for ever | 86 | 203 |
| Stray reads, 40 calls deep | 83 | 2,272 |
| `memset` of 1 MB past a gap, again and again | 23 | 3,641 |
| `memcpy` from such an overflow | 388 | 5,125 |
| `sscanf` of such an overflow | 551 | **7,330** |

### What a fault costs

The review's slow services were not kept, so these are new ones of the same kinds; their `sscanf` never came near 7 s.
A profile put 31% of the samples in counting the bytes of an out-of-bounds store one at a time, and 25% in finding provenance, which searched the same
256 bytes for a terminator once for each of 32 calls. Now an out-of-bounds store has a bit for each byte and is counted by words, and an
object's end is searched once for each fault. Charging steps for the work was not needed, and would have changed verdicts.
Reading each item of provenance in one load was also tried, and gained no more than the noise.

| The guard's time for 64 KB, in ms (median of three, busy machine) | Before the guesses | With them | Fixed | Its worst |
|---|---|---|---|---|
| One byte written past the end, for ever | 135 | 132 | 124 | 221 |
| Stray reads, 40 calls deep, each given a length | 147 | 305 | **324** | 464 |
| The same, each given a string | 151 | 2,090 | **555** | 811 |
| `memset` of 1 MB past a gap, again and again | 30 | 1,566 | **140** | 218 |
| `memcpy` from an overflow past a gap | 520 | 2,671 | 214 | 362 |
| `sscanf` of such an overflow | 626 | 784 | 184 | 290 |

Three rows still cost two to five times what they did. A stray read has the request run a second time, and still looks at 32 buffers.
The `memset` now really fills 1 MB, where it filled 4 KB. The outcomes, aliases included, are the same before and after for these
requests and for 90,000 random ones (72,806 faulty) to `shapes.c`, `bugs.c` and a service that reads back scattered overflows.

## A fifth review: ways round a signature

A second reader went over the last two fixes above. The counting was right. But `memcmp` called two ranges equal once it had run
out of kept bytes, and the list of what was still lost was far too short: see [finding-faults.md](../decisions/finding-faults.md). Then an attacker's
review, with a blind trial of libcbor and YAJL, sent variants through a real guard. Each row but the last has a test, in `evasions.rs`, `read_back.rs` or `parity.rs`.

| Found | Change |
|---|---|
| **A false signature.** A tolerated over-read of a line was a bug when that line was the whole request, since it then has another name | A fault is tolerated under any of its names |
| **A verdict that depended on the previous request.** The object for variadic arguments spanned the scratch, which is never wiped | It starts above it |
| `(int)1e300` saturated, and passed no bound. On x86-64 it is negative, and does | Conversions follow x86-64 |
| `strstr` and `memmem` were quadratic, so padding used up the budget | They are linear |
| `sscanf`, `strtod`, `strtof`, `strptime` and `inet_aton` refused text that glibc takes, which ended the parse | They take it |
| A use after return was clean after exactly 255 other calls | A slot is replaced before its generation comes round |
| An overflow left 2 in a function pointer. That was a function, of the wrong type, so the bug could not be reported | Functions have large numbers. Null is an alias |
| A cursor moved by `p += new - old`, a 32-bit index of large elements, and a reader behind a wrapper each gave a bug another name | The same name, or an alias |
| After many uses after free, the blocks were reused. A tree became a cycle, and 8 of 108,000 variants hid behind it | After a fault, blocks are not reused until the heap holds 64 MB |
| By reading: the search for a terminator, and the check of a struct's length, could also see memory that is not wiped | They no longer look there |

[Offsets of 2^42](../decisions/far-pointers.md) and [a corrupted length](../decisions/naming-bugs.md#an-overflow-inside-a-struct) were fixed later. Filling the heap so that the budget runs out [was not](../decisions/far-pointers.md#a-request-that-fills-the-heap-is-not-fixed).

**The guard's second try** at a request with a stray read had an allowance of its own, and nobody noticed if it ran out. Now the two share one, and running out counts.
A request that has run out already is not tried again: it is blocked, or its bugs are lifted and no guess counts. A profile of what is left
is flat. A smaller allowance would cut it further, but would let a tolerated or revoked fault hide a later bug more cheaply.

So the worst case fell by a third at best, and **the cheaper cases rose**, since the out-of-bounds store does more for each store. From `cargo bench -p cordon-sandbox
--bench faults`: the costlier of a request that runs out and one that just does not, in two runs on a busy machine.

| The guard's time for 64 KB, in ms | At cb3ea71 | Now |
|---|---|---|
| Stray reads, 40 calls deep, each given a string | 448, 458 | 306, **493** |
| The same, each given a length | 209, 244 | 175, 268 |
| One byte written past the end | 103, 105 | 194, 214 |
| Words written in a new place each time | 108, 110 | 328, 353 |
| `memcpy` from an overflow full of gaps | 63, 63 | 244, 245 |
| The costliest of five other library calls | 156, 196 | 282, 286 |

## Quicker rounds, from a traitor's side

A reader who wrote none of it attacked 7e0b0a2 and 8b41d77, which let members leave a round sooner, refuse a leader who leaves a candidate out, and space heights from when they began.

**No fork or split lock was found**, and no state that is unbounded or that a restart must not lose. `rules.rs` is untouched, and the model already lets a member leave any step at any time.
Spacing held: at most 14 blocks in 5 s. Two faults cost time:

- **A correct leader did not end a height**, which was so before these changes too. Traitors name a true bug early and never supply its proof, so members stop waiting for that proof. Then the traitors give the proof to the next leader alone,
  and nobody follows that leader. That lasted as long as they had bugs. Members now ask the leader for the proof first, and wait afresh (3c61ea3).
- **Traitors' nil precommits cost them nothing**, and one of them made a member with a polka leave its round. With them 5 of 100 runs were late, where none had been. That rule is gone.

The reader missed a third, which the random seeds found: members refused a leader over a candidate that nobody could fetch (43ff562).

The tactics below were scratch code in the simulator, but for the third, which is now `testing/sim/src/adversary/late_proofs.rs`. They see each vote as it is sealed, and none equivocates. There are 31 seats, and but for the third
the traitors also release two true bugs a second. Each cell is the runs that were late, and the worst confirmation in ms, on seeds that were not used to choose any fix.

| Ten traitors | Runs | At a004ad1 | At abe0a21 |
|---|---|---|---|
| Precommit nil at once, and show their prevotes to half | 100 | **1; 1,190** | **1; 1,022** |
| ... with blocks spaced | 100 | **1; 1,028** | **1; 1,027** |
| Bait correct leaders with 20 bugs | 40 | **15; 7,996** | 0; 516 |
| Name a fresh true bug in each round, and show their prevotes to half. Half are given the bug, and the leaders are correct | 40 | **19; 1,340** | **6; 1,507** |
| ... four are given it, and they also precommit nil | 40 | **40; 4,212** | 0; 738 |
| ... four are given it, and the traitors lead in turn | 10 | **10; 30,698** | **10; 21,357** |

The last row takes no fine timing, only a true bug for each round, and runs to round 23, the first with a correct leader. It led to [electing leaders at random](../decisions/leaders.md).
The wait for a leader's proof did not grow with the round either, so one that always took over a round trip and 48 ms would defeat every leader (reasoned). It now grows from round 8.
