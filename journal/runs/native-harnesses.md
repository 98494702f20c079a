# Harnesses in the native engine

A service with `sources` is compiled with `cordon cc`, and then packed, confined and named as a server is. The twin could be deleted only if the native engine passed a *gate*:
to let no more variants through, to block no legitimate request, and to lose no other client's request. **It passed.** [The move to one engine](../decisions/one-engine.md) followed.

## The gate

All runs used debug builds, and shared eight overloaded cores.

### Harnesses

Both engines ran [the trials](../../testing/trials/README.md) on the same inputs: `--variants 3600 --legit 20000` for each blind set, and `--variants 1500 --legit 2000` for the independent one.
The table gives the variants that were let through or only `unchecked`, *together* and *alone*. We fixed the native engine with seed 1 in hand.
**Seed 4177 was fresh, and these are its first runs**, with the fixes up to 8fe8ae91. Its programs and bugs are the same as those of seed 1.

| Set | Variants | Seed 1: twin | Native, first run | Native, at fb2de6fc | Seed 4177: twin | Native |
|---|---|---|---|---|---|---|
| `first` | 3,600 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| `a` | 3,552 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| `b` | 3,552 | 0, 2 | 0, 2 | 0, 2 | 0, 2 | 0, 2 |
| `c` | 3,552 | 0, 0 | 110, 123 | 43, 8 | 0, 0 | 0, 0 |
| `d` | 3,552 | 0, 0 | 0, 0 | 0, 87 | 0, 0 | 0, 0 |
| `e` | 3,552 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| `independent` | 18,062 | 108 | 473, after the first fixes | 200 | 108 | 0 |

- **Of 143,920 requests that AddressSanitizer passes, each engine blocked 3 with seed 1, and the same 2 with seed 4177.** All are mutated ones. The three that we replayed trip a planted bug, 114 to 445 bytes outside a table, where AddressSanitizer does not look.
- The twin's 108 are `offsets/deep-recursion`. It also left 75 legitimate requests of that set unchecked, and the native engine none.
- A native signature covers its site as well as its object, so 32 of the 114 independent bugs were blocked before their own report, against 18.
- With seed 1, the native engine still lets through 2 or 3 variants of `identity/spoiled-pointer`, which the twin blocked. They overwrite part of a pointer, and we believe that it then leads to valid memory.
- At fc088cec, `hidden` and `identity` let through 2 of 1,204 variants with the fresh seed 9002: one of `spoiled-pointer`, and one of `stored-pointer`, whose detection was also called no exploit. f6e7cf17 gives the same results. One overwrites part of a pointer inside its struct. The other and its detection are [distant variants](../bugs/distant-variant.md), at offsets of 167 and about -2.9 million on the stack.
- One variant of `sheets` passed in one run of seed 1, and not in the later ones. We had not logged its reason.
- **A second run of seed 4177, at 29eebc51, let 2 more through**, in `readings` alone. They trip an undetected bug first, and were held for a signature that took over a second. The machine's load was over 10 a core.
  Four sets of that run had to be started again. For half a minute every fleet answered `busy` to detections, probably because the disk stalled, and the trial does not retry.

### nginx, Redis and OpenSSL

The command was `examples/run trial SERVER WORK --author examples/SERVER/independent --variants 1050 --legitimate 2000`, with and without `--protected`. Each ran once: the twin at 392ca686, and the protected servers with the first of the fixes below on top of that.
The two trials have the same three bugs and generators, but draw different inputs. The proxy's has no other clients.

| Server | Variants through, of 1,050: twin and proxy | Protected | Legitimate inputs blocked, by either | Other clients' requests lost, protected |
|---|---|---|---|---|
| nginx | 0 | 0 | 0 of 2,000 | 0 of 579,256 |
| Redis, with its hook | 1 | 0 | 0 of 2,000 | 0 of 413,913 |
| OpenSSL | 13 | 0 | 0 of 2,000 | 0 of 194,939 |

The proxy fails open, and passed all 14 as unchecked, probably for the load: [earlier runs](trials.md#nginx-redis-and-openssl) had none. The protected servers were armed in 0.3 to 1.2 s, except that OpenSSL's first bug took 11 s.

### What each change gained

| Change | Gain |
|---|---|
| A function that is passed a bound beyond the request leaves the blame with its caller | `readings/cut`: 110 of 296 to 0 |
| The optimiser cannot see a divisor | `dialect/division`: 167 of 167 to 0 |
| The checks find [a use after return](../bugs/native-checks-gaps.md) | `lifetime/after-return`: 150 of 150 to 0 |
| Nor can it see an index | It had deleted even a volatile `name[long ? 32 : 0] = 1`. The trials did not show this; the twin's tests of the clock did |
| The page before the first one-way block is mapped | A signature for a use after free had turned a read before the block into a crash that witnesses did not find. `metrics`, behind `trim`: 13 to 0 |
| A pointer into the shadow is wild | `gunzip/distance`, a null pointer plus 4 GB: 123 of 375 to 0. At first the check itself crashed at a named site, which let `blobs/range` through |
| A fault behind a read is reported only if all guesses have one trace, or all 256 values of one byte lead to it | No false signature for `1000 / (byte == '!')`. **It cost the 87 in set `d`**, and was [replaced](#bytes-outside-an-object) |
| Arguments that stay in their file are not traced | Nothing. It was meant to win those 87 back |
| Stored values are traced | Dropped: it left requests unchecked whose unknown bytes were never used |
| The recorder reads no clock in a replay | Every start-up had seemed to read it, so each dated replay cost a start-up |
| Marks that span two chunks of the shadow need no system call | With some addresses the reusable fork had died at every request. The slowest `check` went from 270 a second to 3,900 |
| A fault says on which side of its object it is | `identity/before-tolerated` and `hidden/further-index`: 112 to 0 |
| `strtok` is checked | `library/strtok`: 54 to 0 |
| A harness notes where each stored pointer came from, and an array of variable length is its own base | `identity/stored-pointer`, `identity/spoiled-pointer` and `offsets/vla-index`: 34 to 2 |
| A fault behind a read counts if no guess avoids it | `photos`, behind `count`: 87 to 0 |
| A guess never blocks a request | Dropped: it let through 74 of `gateway` that have an undecided over-read, and reach a signed bug only if that byte is not zero |
| SIGBUS in the sandbox's own mapping is a wild access | `metrics`, behind `depth`: 3 and 6 in two runs, to 0. A pointer with its low half overwritten landed in those 128 MB in about 1 start-up of 40 |

## Bytes outside an object

A replay reads the bytes that really lie beside an object, but a server may have others. The twin met that with guesses, a trace of all that the program compared, and a taint run. The native engine first copied the trace.

| Option | Result |
|---|---|
| Keep the trace | It proves nothing without a taint run, and it withheld real faults: the 87 above |
| A native taint run | Not built. It would be a second instrumentation, for an answer that no longer protects servers |
| No guesses at all | It would sign `1000 / byte`, and lose the 74 of `gateway` |
| **Guesses, and no trace** | Chosen |

Guards, detectors, witnesses and members now share one rule. A fault that follows a read outside an object, even one during start-up, is signed only if it occurs with the real bytes and with each of five guesses.
Whoever reports the fault first tries all 256 values too, in one reused fork and within one budget. When witnesses and members did that as well, three held requests of `photos` ran out of their second, so they do not. [Some cases remain](../bugs/guesses-that-are-signed.md).

**The guard tries all 256 values.** At first it tried five for a tolerated read, and so allowed an exploit behind the byte 0x21, which the twin had left unchecked.
These are wall times for the requests of `namecache` that have such a read, from one run each of a debug build on a busy machine. Its other requests take 0.1 ms.

| How the values are tried | A check takes |
|---|---|
| An exchange for each, in a reusable fork of their own. This is the fallback | 12 to 32 ms |
| **A loop inside the fork that `check` reuses** | 1.5 to 2.2 ms |

A request that makes a system call needs a fresh fork for each value. 256 of those took 110 to 160 ms for a tiny harness. A read outside an object by a `no_sanitize` function is treated as a tolerated one.

The guard also reports a fault behind a read only if that was one byte, read once, since only then are the values a proof. Otherwise the request is `unchecked` until a detector reports the bug.
That prefers a late signature to a false one. By itself it cost the 87 of `photos` again, which read four bytes past a block and write them back. So a further overrun of the same object needs no proof. Only set `d` was run again, with seed 1: 88 variants were let through alone without that exception, and none with it. One of the 88 was of `sheets`, for a reason that we did not find. [Some cases remain](../bugs/exploit-behind-one-value.md).

Dated replays stay, because stored evidence has dates.

## The twin's open bugs

Each bug's own test or case was run natively. Those that remain describe `check`, which runs a fresh copy; checks inside a real server need no copy.

| Bug | Natively |
|---|---|
| sandbox-23, an address's top bits | Gone, in three tests and `last_byte_then_another`. `top_bytes_without_marks` was not run to its end |
| sandbox-23, files and other differences | Its test no longer shows it, but the bug remains [in other forms](../bugs/unnoticed-differences.md) |
| sandbox-22, rebuilt pointers | Gone |
| sandbox-11, the budget | Its case no longer shows it. An exploit that first uses over 100 ms is still unchecked |
| sandbox-4, an exploit for the present date | Gone: the evidence is replayed after a start-up on its date |
| sandbox-25, a byte that changes | Remains: see above |
| servers-2, a young server | Gone |
| servers-2, a pause in a session | Remains, since a session has no pauses. Its case misses it only because its source sleeps on x86-64 |
| sandbox-21, blocked after a leap | There is no snapshot of the first load, which was the cause. A control of its case fails with each engine. Natively the host under `faketime` did not block the exploit, and we did not find why |
| sandbox-28, an older server | Remains: the guard does not know the uptime |
| servers-4, servers-9, servers-10, state and chance | Remain: a fresh copy has neither |
| sandbox-7, several revoked bytes | Remains, and is wider: see above |
| agent-37, signed guesses | [Narrower](../bugs/guesses-that-are-signed.md) for detectors and start-up, but the guard has no proof |
| agent-4, a mapped code cache | The agent maps only a build's head. The case looks for the twin's files, and cannot run |
| agent-25, agent-38 | These come from the proxy and the agent's own program, and do not change |

## Costs

Each replay of evidence has a fork of its own. `check` reuses one fork, whose memory is restored after each request. At first it left every faulting request to a fresh fork. Now it does so only if a fault has no signature, since only those are reported.
An input that took the reused fork over, without tripping any check, could then get later requests blocked as well as allowed. It could take the server over too.
The top of the stack was not restored at first, so a request that changed the program's arguments or `environ` could get a later, harmless one blocked. It is now.

One client called `check` through the API of an ordinary host, in a debug build on a busy machine. The figures are requests for each second of processor time, of the agent and all its sandbox's processes.
Each is the range of three runs of 2,000 requests, and of all the service's bugs. The twin had one run, at a time when native legitimate requests were up to three times faster than here.

| Service | Legitimate, twin | Native | Blocked, twin | Native |
|---|---|---|---|---|
| `mailgate` | 7,000 | 3,600 to 3,800 | 5,000 | 1,750 to 5,400 |
| `webfront` | 8,200 | 4,100 to 4,800 | 5,600 | 2,700 to 4,500 |
| `jsonstore` | 7,500 | 3,500 to 4,100 | 3,800 | 2,300 to 4,100 |
| `namecache` | 2,400 | 2,600 to 3,000 | 2,300 | 3,600 to 4,500 |
| `keystore` | | 4,700 to 5,400 | | 3,200 to 4,200 |

Run back to back, that change and dropping the trace took `jsonstore` from 320 to 380 blocked requests to 2,200 to 3,800, and from 2,400 to 2,600 legitimate ones to 3,000 to 3,600.
A request that makes a system call still needs a fresh fork.

**The lab's stock.** A replay of each of its 16,384 bugs gave 16,384 names, each with an object of its own. An idle host has one process and 1.7 MB of anonymous memory, against 1.6 MB with the twin.
A member's warm sandbox adds 0.5 MB, and a host that is checking adds 1.4 MB. That host's sandbox stops after ten idle seconds.
A loaded build keeps only its head in memory, once for each machine: 5 to 35 kB for the samples, and 0.8 MB for the stock. The program is unpacked to the disk when it is loaded, so that no outbreak waits for that.
`scale.toml` with 400 hosts on eight busy cores broke no promise: the worst outbreak was confirmed in 259 ms and reached every host in 529 ms, cold starts included.
