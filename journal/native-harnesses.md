# Harnesses in the native engine

With the switch `CORDON_NATIVE_HARNESS=1`, a service with `sources` is compiled with `cordon cc`, and then packed, confined and named as a server is.
The twin stays the default, because **the native engine does not pass the gate yet**: it blocks no more legitimate requests, but lets more variants through.
The last section lists what stands between this and deleting the twin.

Each replay of evidence has a fork of its own. `check` reuses one fork whose memory is restored after each request, and leaves any request that faults to a fresh fork.

## The gate

The native engine passes if it lets no more variants through than the twin, and blocks no legitimate request. Both ran [the trials](../testing/trials/README.md) on the same inputs, with seed 1, on a busy machine:
`--variants 3600 --legit 20000` for each blind set, and `--variants 1500 --legit 2000` for the independent one. A variant counts as let through if it is only `unchecked`.
The native engine was fixed with these inputs in hand, so its latest run, at fb2de6fc, is not blind. Each pair is *together* and *alone*.

| Set | Variants | Twin | Native, first run | Native, latest | Legitimate requests blocked, by each engine |
|---|---|---|---|---|---|
| `first` | 3,600 | 0, 0 | 0, 0 | 0, 0 | 0 of 19,920 |
| `a` | 3,552 | 0, 0 | 0, 0 | 0, 0 | 0 of 20,000 |
| `b` | 3,552 | 0, 2 | 0, 2 | 0, 2 | 0 of 20,000 |
| `c` | 3,552 | 0, 0 | 110, 123 | **43, 8** | 0 of 20,000 |
| `d` | 3,552 | 0, 0 | 0, 0 | 0, **87** | 3 of 20,000. The one that we replayed reads 373 bytes past a table |
| `e` | 3,552 | 0, 0 | 0, 0 | 0, 0 | 0 of 20,000 |
| `independent` | 18,062 | 108 | 473, after the first fixes | **200** | 0 of 24,000 |

The twin's 108 are `offsets/deep-recursion`, which the native engine blocks. A native signature covers its site as well as its object, so 30 of the 114 independent bugs were blocked before their own report, against 18.

| Still let through | Count | Cause |
|---|---|---|
| `identity/before-tolerated`, `hidden/further-index` | 112 | A fault does not say on which side of its object it is, so a tolerated read of one byte after it excuses one before it |
| `photos`, behind `count` | 87 | The replay ends at the undetected bug's write. That follows a read of several unknown bytes, so the guard answers `unchecked` and does not report it |
| `library/strtok` | 54 | `strtok` is not checked |
| `metrics/depth`, and behind it | 51 | A call through a partly overwritten pointer had no name in 1 start-up of 40, probably because addresses are random. The run before had 5, and the first had none |
| `identity/stored-pointer`, `identity/spoiled-pointer`, `offsets/vla-index` | 34 | The replay is clean. We believe that the access lands in valid memory, with no base pointer to show that it is wrong |

Since that run, a fault says on which side of its object it is, and `strtok` is checked. Each has a test, but the trials have not been run again.

### What each change gained

| Change | Gain |
|---|---|
| A function that is passed a bound beyond the request leaves the blame with its caller | `readings/cut`: 110 of 296 to 0 |
| The optimiser cannot see a divisor | `dialect/division`: 167 of 167 to 0 |
| The checks find [a use after return](bug-native-checks-gaps.md) | `lifetime/after-return`: 150 of 150 to 0 |
| Nor can it see an index | It had deleted even a volatile `name[long ? 32 : 0] = 1`. The trials did not show this; the twin's tests of the clock did |
| The page before the first one-way block is mapped | A signature for a use after free had turned a read before the block into a crash that witnesses did not find. `metrics`, behind `trim`: 13 to 0 |
| A pointer into the shadow is wild | `gunzip/distance`, a null pointer plus 4 GB: 123 of 375 to 0. At first the check itself crashed at a named site, which let `blobs/range` through |
| A fault behind a read is reported only if all guesses have one trace, or all 256 values of one byte lead to it | No false signature for `1000 / (byte == '!')`. **It cost the 87 in set `d`.** We kept it, because blocking a legitimate request is the worse error |
| Arguments that stay in their file are not traced | Nothing. It was meant to win those 87 back |
| Stored values are traced | Dropped: it left requests unchecked whose unknown bytes were never used |
| The recorder reads no clock in a replay | Every start-up had seemed to read it, so each dated replay cost a start-up |
| Marks that span two chunks of the shadow need no system call | With some addresses the reusable fork had died at every request. The slowest `check` went from 270 a second to 3,900 |

## The twin's open bugs

Each bug's own test or case was run with the switch on. Those that remain describe `check`, which runs a fresh copy; checks inside a real server need no copy.

| Bug | Natively |
|---|---|
| sandbox-23, an address's top bits | Gone, in three tests and `last_byte_then_another`. `top_bytes_without_marks` was not run to its end |
| sandbox-23, files and other differences | Its test no longer shows it, but the bug remains in other forms: see below |
| sandbox-22, rebuilt pointers | Gone |
| sandbox-11, the budget | Its case no longer shows it. An exploit that first uses over 100 ms is still unchecked |
| sandbox-4, an exploit for the present date | Gone: the evidence is replayed after a start-up on its date |
| sandbox-25, a byte that changes | Gone: the request is no longer called clean |
| servers-2, a young server | Gone |
| servers-2, a pause in a session | Remains, since a session has no pauses. Its case misses it only because its source sleeps on x86-64 |
| sandbox-21, blocked after a leap | There is no snapshot of the first load, which was the cause. A control of its case fails with each engine. Natively the host under `faketime` did not block the exploit, and we did not find why |
| sandbox-28, an older server | Remains: the guard does not know the uptime |
| servers-4, servers-9, servers-10, state and chance | Remain: a fresh copy has neither |
| sandbox-7, several revoked bytes | Remains. One fixed part is back, because reads in a `no_sanitize` function are not noticed |
| agent-37, signed guesses | Remains, by all three routes |
| agent-4, a mapped code cache | The agent maps only a build's head. The case looks for the twin's files, and cannot run |
| agent-25, agent-38 | These come from the proxy and the agent's own program, and do not change |

## Costs

One client called `check` through the API of an ordinary host, in a debug build on a busy machine. The figures are requests for each second of processor time, of the agent and all its sandbox's processes. The native ones are the range of three runs, and the twin had one.

| Service | Legitimate, twin | Native | Blocked, twin | Native |
|---|---|---|---|---|
| `mailgate` | 7,000 | 9,000 to 10,300 | 5,000 | 390 to 520 |
| `webfront` | 8,200 | 7,500 to 12,800 | 5,600 | 360 to 490 |
| `jsonstore` | 7,500 | 4,400 to 6,900 | 3,800 | 300 to 390 |
| `namecache` | 2,400 | 3,900 to 7,500 | 2,300 | 360 to 520 |

**The lab's stock.** A replay of each of its 16,384 bugs gave 16,384 names, each with an object of its own. An idle host has one process and 1.7 MB of anonymous memory, against 1.6 MB with the twin.
A member's warm sandbox adds 0.5 MB, and a host that is checking adds 1.4 MB. That host's sandbox stops after ten idle seconds.
A loaded build keeps only its head in memory, once for each machine: 5 to 35 kB for the samples, and 0.8 MB for the stock. The program is unpacked to the disk when it is loaded, so that no outbreak waits for that.
`scale.toml` with 400 hosts on eight busy cores broke no promise: the worst outbreak was confirmed in 259 ms and reached every host in 529 ms, cold starts included.

## What stands between this and deleting the twin

1. **The variants above.**
2. **False faults that the twin does not have**, in `fidelity.rs`. Their two causes are [fixed](bug-native-false-faults.md).
3. **Faults that AddressSanitizer and the twin find**, in `parity.rs`: in `iconv`, `inet_pton` and `gmtime_r`, in what `sscanf` writes, and in a huge `alloca`. These are [fixed](bug-native-checks-gaps.md).
4. **Guesses have no proof**, as the twin's taint run was. Several unknown bytes that decide something through masks alone, or through the length of a string, can hide a bug or get a fault reported (`reads.rs`, `unseen_reads.rs`).
5. **A blocked request costs ten times as much.** The short audit passed 72 of its 73 checks. In `holds`, 356 new faults at once got the answer `busy` too often for 256 to be held. That was with a load of 2.8 a core.
6. **The samples' modules.** Those in `services/` are the twin's, so with the switch the lab and `cordon drill` need a compiler, and 45 s for the stock. A native module is 1.6 to 3 MB, and goes stale at each change of the runtime.
   Tests rebuild `services/*/build` in place, and the audit needs that done first, so use a copy of the tree.
7. **The code cache.** A host that cannot write to it cannot replay. A retired build's unpacked files stay for a day or more.
8. **The lab** does not count the sandboxes' processor time and memory, and has not been measured with 2,000 hosts. Its demo has no real servers.
9. **Tests to port.** Over half of the twin's own tests in `crates/sandbox/tests` failed in their one whole run, most because they expect its names, messages or limits. These others fail too:

   | Tests | They assume |
   |---|---|
   | Four in `holding.rs`, one in `lab.rs` | That one site's overruns of different buffers have different signatures |
   | `upgrade.md` | That a tolerated read in `mailgate` gets a plain `allow`. It was `unchecked`, for a reason that we did not find |
   | One in `carry/successors.rs`, and the fuzz target for modules | The twin's dates, and its format |
   | Three in `testing/fixtures`, one in `guard/programs.rs` | Items 6 and 7 |
   | The cases `sandbox_failure_passes`, `unreadable_code_cache` and `no_copy_in_memory` | The twin's stack, and its files |
10. **The gate for nginx, Redis and OpenSSL** has not been run on their harnesses.
