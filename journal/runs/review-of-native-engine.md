# Using the native engine from its manual

Someone who wrote none of the engine read it, wrote three small servers with planted bugs, and ran them on fleets of seven hosts.
One is threaded C, one takes datagrams, and one is C++ with 25 unusual idioms, whose replies were compared with a plain build's. The figures are single runs on a busy machine.

## What was wrong

| Finding | Before | Change | After |
|---|---|---|---|
| One contained attack made threads take turns for a minute. A thread that held a lock then waited 50 ms for the turn, whose owner was blocked on that lock | Six clients went from 42,000 requests a second to 83 | No thread waits for a turn or a claim while it blocks a claimant | 36,000. Under about 140 attacks a second, 17,000 to 30,000, and the worker survived all 1,112 |
| A thread kept its claims through a blocking read from its own client, so each piece of a slow request cost the others 50 ms | Found by reading, and shown by a test | Such a read commits, and is the new checkpoint | No wait |
| Input that was parsed after `MSG_PEEK` was not recorded, and had no checkpoint | The attack was answered, and logged as `unreproduced` | A peek is recorded until a read replaces it, and is a checkpoint | Dropped, and signed |
| [A confirmed use after free showed the freed block](../bugs/freed-block-is-shown.md) | Another client's note, by UDP and from a worker thread | A dropped datagram gets no reply | A thread's own reply was cut off later. Other cases are open |
| Checked frames and 7 KB of thread-local storage overflowed small stacks | Stacks of 16, 64 and 256 KB held 52, 271 and 1,149 calls in a plain build, and 8, 114 and 538 when armed. A legitimate request crashed a detector | A stack whose size the program sets gets three times that and 32 KB, up to 8 MB | 149, 467 and 1,661 when armed |
| [Wide characters fail on a connection's stream](../bugs/wide-streams.md) | | None | Open |
| No fuzzer reached the engine's parsers | | Five targets. One replays each transcript that decodes | 4,000 seeded mutations each found nothing. They have not been run under libFuzzer |

Recording a peek's bytes at once, and skipping them in the next read, would have split a request in two. A replay would then give a server that peeks at one byte only that byte.

## What held

- Near and far variants of overruns of the heap, globals and the stack were dropped. Arrays were enlarged under `sscanf`, `strcat` and `recv`. Past 32 KB the worker ended, as documented.
- Three builds went through upgrades, a rollback, retirement, three revocations and a wiped agent. After each step, four servers of two builds blocked exactly the bugs that were in force.
- `cordon service record` saved one sample for a harmless over-read, and the next build tolerated it.
- Eight threads posed as another service's sidecars, with 490 false reports, odd names and transcripts of 200,000 events. A real attack on that host was still signed within 0.7 s.
- With its agent stopped and its sidecar killed, a server kept blocking and serving. The standby then obeyed a revocation.
- About fifty odd or broken `service.toml` files and folders caused no panic or hang. Paths in `files` that clash get a message that names only a temporary file.

## Weaknesses that are left

- The minimiser keeps or drops whole reads. If a fault needs another client's request, all of that request leaves the host.
- `sendmsg` with a null message only fails in a plain build, but here it is a fault, and gets a signature.
- The cheaper checks and the dormant pools were only read, and no name was forged.

## The audit afterwards

With these changes, `in_turn` held. One run of `servers`, with seed 43, broke B4, S3 and S4: in 8,697 attacks one worker ended, and two of 63,221 legitimate requests were lost.
That attack overran the stack and had been held for 0.46 s, which fits [contain-1](../bugs/stopped-attack-ends-worker.md).

That run also reported that the judge had missed a planted breach of S1. The plant was wrong: its three attacks came at most 60 ms after the deadline, within 0.22 s of stalls.
The judge listed all three as late, which fails a run too. The plant now takes an attack on a server that is known to be armed, and the judge finds all 16 plants in the same record.

The judge also excuses fewer blocks at a revoked bug's second place. We doctored three records so that such a signature appeared 10, 30 or 60 s after the revocation. It found four of the nine, where it had found none.
In the other five, faults or the 7 s that it allows could have delayed an earlier, true detection. It accepts the timing of all 26 true signatures of second places in those records.
