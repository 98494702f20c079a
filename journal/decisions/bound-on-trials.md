# What bounds the trials when the attacker chooses how many bytes are needed

No search by replays alone can be both bounded and exact. So the minimiser tries every fourth byte of a long request, and reports nothing if that takes over a minute. It once had a bound, which let [a proxy's field leave the host](../bugs/field-among-thousands.md).

## Why replays alone cannot do it

Take n needed bytes with one spare secret of s bytes somewhere among them. A trial that changes any needed byte loses the fault, whatever else it changes. So only a trial that stays inside the secret tells this input from one with no secret, and there are n/s places to try. That holds for any order and any grouping. A bound must therefore come from knowing whose the bytes are.

## The sample, which was taken out

This is how it worked until verdict-541. It applied only if a step's rounds have refused nearly all of 64 groups or more, and those hold over 2,048 parts.

1. The reads are sent in about 64 pieces, and then in finer ones wherever the server answers. That finds each request's end to 24 bytes, in two to four replays. The end of a line of text, a datagram or a sender's input counts too. If the fault does not come so, every part is tried.
2. Every part within 48 bytes of such an end is tried, and so is every part that near to one that was spare, until nothing changes.
3. Each request with over 1,024 parts left has 128 of them tried, chosen by a key that no input can foresee. If all are needed, the rest stay. Otherwise all are tried, since a victim's long request may have needed framing between spare values.
4. If the last step finds anything spare, the untried parts go through all this again.

A request that passes is one that the fault needs, which is what we took promise S11 to ask. But one request can hold several parties' values.

| Two requests with checksums, and another client's between them in the same read | Trials |
|---|---|
| 40 KB, each part tried | 71,374 |
| 160 KB, each part tried | 281,318 |
| Either, with the bound | Under 4,000 |

## Options

| Option | Why not |
|---|---|
| Stop after so many needed parts, or by the clock | 0.3.0. It sent out whatever lay in the middle |
| Try every part, and report nothing if time runs out | Any compressed attack of a few hundred KB would then go unsigned |
| Coarser groups for longer input | Bounded, but a whole request that is shorter than two groups can stay |
| Taint, or a trial for each instruction that reads the bytes | Every byte of a password reaches a branch, and an attacker can send bytes down the same path as a victim's |
| A byte that could have only one value needs no trial | To show that takes its trial. It is used where it can be read off the input: a line's length, and a copy |

## The attacks that have no bound

`testing/bench/search/hard.py` builds them. Each cell is one run on four cores of a loaded machine, with its replays and its seconds. The programs were 10f9e236 and 9bbea60d.

| The fault needs | Before | After |
|---|---|---|
| 2,000 bytes behind a checksum | 2,234, 1.0 | **3,335,** 0.9 |
| The same, with 10 ms of work for each message | 2,320, 9.2 | **3,388, 11** |
| 32,000 such bytes, where the bound applies | 1,092, 0.8 | **1,701,** 0.9 |
| Every other byte of 2,000 | 5,738, 2.5 | 4,623, 1.4 |
| Every other byte of 32,000 | 59,679, 47 | 62,624, 23 |
| 100 lines in one read | 314, 0.1 | **525,** 0.1 |
| 1,600 lines | 6,108, 2.7 | 5,339, 1.7 |
| 100 requests, each answered | 582, 3.8 | **864,** 2.1 |
| 400 requests | No evidence after 20 s | 1,726, 14 |
| 1,600 requests | Not run | No evidence after 20 s |
| 64 bytes that a forking server reads one by one, as rsync does | 221, 0.3 | **385, 0.5** |
| A recursion in 840 KB | 40, 0.2 | 40, 0.2 |

The further replays look [inside words](../bugs/secret-that-counts-as-needed.md) and [for the ends of silent requests](../bugs/silent-request-with-a-checksum.md). A later change took the 100 lines to 416 and the 100 requests to 723.

**None of these can be bounded while S11 holds.**

- **Requests or lines.** Any one of n may be another client's, sent through a proxy. Dropping it together with any other loses the fault, so only the trial that lacks it alone tells the two inputs apart. A sample does not help, as it does inside one request, since the promise is about each request. That is n trials, and each plays n events.
- **Needed parts among spare ones.** A trial keeps the fault only if it changes no needed part. If the attacker places half of n parts at random, the outcomes must tell n bits, and a trial tells at most one.
- **A slow server.** A spare value of s bytes among n needed ones takes n/s trials to find, and each takes the server's time. To try every third byte would save two thirds, and would let values of two bytes stay. We did not take that.

Only knowing whose the bytes are would give a bound, as if an operator vouched that no connection is shared. Until then such an attack is signed late or not at all, which is K6.

## Without the sample

Each cell has one run's rewound trials and seconds, on four cores of a loaded machine. The programs were ecf1c936 and f1e49d5f, which also has [the second fix for silent requests](../bugs/silent-request-with-a-checksum.md).

| The fault needs | Before | After |
|---|---|---|
| 2,000 bytes behind a checksum | 3,322, 0.8 | 3,340, 0.7 |
| 32,000 such bytes | 1,688, 0.8 | **9,841, 3.3** |
| Every other byte of 2,000 | 4,603, 1.2 | 4,627, 1.3 |
| 100 requests, each answered | 732, 1.7 | 820, 1.6 |
| 1,600 lines | 5,240, 1.5 | **No evidence.** With the next commit's fix, 7,988, 2.2 |
| 64 bytes that a forking server reads one by one, in forks | 384, 0.4 | **2,784, 2.7** |

Three attacks of 1,500 binary fields from `secrets/run` were signed in 7.6, 0.7 and 2.1 s before, and the last two leaked. They now take 6.2, 3.7 and 6.3 s, and none leaks.

**Playing answered requests as one read gives no bound either.** We built it as 53f8e254, and took it back. 100 requests took 0.8 s for 1.6, and 400 took 6.5 s for the 14 above. But 1,600 had not ended after 40 s, since the server still answers every request in every trial.

On a fleet of eight hosts, an attack of 1,600 needed requests was given up after 32 s. `cordon status` then said `NOT FULLY PROTECTED`, and named the bug. Its line says that no replay reproduces the fault, and only the agent's log says that the evidence was withheld.
