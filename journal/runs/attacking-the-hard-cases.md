# Attacking the hard cases

One tester, a model that wrote none of the product, read most of the changes from 10f9e236 to 4e941f34 as they landed, and tried small servers and real fleets against them. The control was a release build of 10f9e236.
The new programs were debug builds. They had four cores of a machine whose load was 50 to 800, so no time here is a benchmark.

## Found

| Find | Since | Outcome |
|---|---|---|
| **An attacker was sent another client's reply.** A second call of `text_release(text, out, length)` was skipped, so the caller sent what its buffer still held | 52be691f | Fixed in acf54eef |
| **A server hung at its next legitimate request,** since a skipped release also gave back a semaphore or a lock. The first fix missed `lock_release(it->lock)` | 52be691f | Fixed at the second try |
| **A token stayed in the evidence** if any other token made the session turn to a helper: by shared memory, a semaphore, a file or a lock. A session's snapshot lacks that helper. The build must know the token, or take it by its form | ca53de30 | Fixed in c55ea8bf. A session's own child was left, and is fixed in c9d2dc43 |
| **A server dropped every request for good, and the status said protected.** An attack used up its slots, and a signed `assert(sessions < 8)` then undid each request. Before, one crash and a restart had healed it | e739c253, which made aborts a default | The default is off again, and the option's description warns of this |
| Working C was signed and blocked in 4 of 11 ways of copying into a struct, as with one `memcpy` over two addresses. A detector gave wrong answers for a program that counts on a fresh megabyte being zero | The same, for fields and unwritten bytes | Those defaults are off again |
| A value that follows a needed tag still left the host if its form refuses `0`: 16 of 70 random cases, where the control had 44 | Before 10f9e236 | Fixed in 4882406b: none of 270 on fresh seeds |
| One datacenter's lying warm witnesses make all its lone detectors take 1.6 to 2.1 s | 1ad306d8. Before, they could delay one detector to 1.2 s | **Open,** under [network-6](../bugs/liars-candidates-go-first.md#warm-witnesses-that-lie) |
| A secret inside an attack that needs 1,500 binary fields left the host: 1 of 72 random cases, and 1 of 68 in the control | Before 10f9e236 | Fixed later, as [verdict-541](../bugs/field-among-thousands.md). [`secrets/run`](../../testing/trials/secrets/run) showed it now and then |
| A token stays if any other makes the server dial its own helper, which the sandbox refuses | Before 10f9e236 | Fixed later in this shape, as [verdict-540](../bugs/token-that-spares-a-dial.md) |
| A lent signature would have outlived its lender's build only on hosts that remembered it | Found by reading, before it landed | That rule was dropped |

The tester ran each fix against its find, and those for the leaks and the hang again at 4e941f34. The three defaults had passed six real test suites, and each failed a program of a few lines.

## Held

| Part | What was tried |
|---|---|
| Gossip, repair and pulses, at 86c1bcda | [`crowd/run`](../../testing/trials/crowd/run) with 300 hosts in one datacenter, and two of seven members harmed. Up to 85% of the others were killed, paused, cut off, deaf or mute, or 10% of datagrams were lost. Under each of 14 trials a bug was detected and another revoked. None of 40,211 answers was wrong, every healthy host logged both, and all were back within 2.1 s |
| Their deadlines | Twelve of those took under 1 s to the last host. **Two took 2.3 and 3.0 s,** nearly all before the first host, while the load was near 800. The same two harms then took 0.1 to 0.9 s in six trials with another seed. That does not prove the cause |
| Warm witnesses | With all 127 to 134 of them paused, in fleets of 300 and 400, a bug was confirmed in 0.38 to 0.44 s |
| Sessions' snapshots | A signal to the master, `getppid`, `kill` with no signal, a pipe of tokens, `fcntl` locks and `sigwait` leaked nothing |
| The search | 72 random attacks of 3 to 1,500 fields, in six framings, on a loop, threads and forks. No neighbouring request's secret left the host |
| Overruns by libraries | A library that frees, reallocates or reuses its argument, calls back, or fills its usable size got no signature |
| Unwritten bytes in plain code | Blocks from seven ways of allocating each leaked 20 times of 20 before their signature, and never after |
| Lent signatures | Observing either service, a revocation, `allow`, and retiring the lender's library, also with a host that was away. Each did as the guide says |
| The old bugs of undoing | 32 of 33 scripts said that their bug was gone, at c55ea8bf. undo-30 shows as it did before |
| The old bugs of the core, records and verdicts | 54 of 60 were gone, at f1a1ef71. verdict-7, 21 and 25 show, and the controls of verdict-18, 30 and 32 fail, all [as before](testing-the-redesigns.md#the-old-bugs) |

## The audit

| Part | Program | Result |
|---|---|---|
| `servers` and `disks`, seed 7301 | The control | All held |
| `servers`, seed 7302 | c5a8e64e, while the tester compiled on the same cores | **B4, D2, D3, D17 and S1 broke** once each, by a `busy` check or by lateness of up to 0.3 s. The recorder stalled for 3.4 s. **The judge also missed its plant for S6** |
| `rolled` from 0.3.0, seed 7303 | 816a1960 | All held, with 17,578 legitimate requests and 2,334 attacks |
| `disks`, seed 7303 | The same | All held, through 14 emptied disks |
| `servers`, seed 7302 | The same | **D17 broke once:** beside bad leaders, a signature was in the first log after 1.04 s. All else held, with 49,647 legitimate requests and 7,791 attacks, and the judge found all 17 plants |
| `servers`, seed 7302 | The control | **B14, D1, D17 and D45 broke,** and others were late in stalls of up to 14 s. A signature beside the same bad leaders was in the first log after 1.42 s, so that miss is not new |
| `fleet --races --loss 0.01`, 24 hosts, seed 7304, with no deadlines | f1a1ef71 | All held, with 717 signatures and 119 power cuts of a host, of which 17 lost unsynced bytes |
| `fleet --beyond`, 20 hosts, seed 7305, with no deadlines | The same | All held, with 143 signatures and nine handovers |

## Not attacked

- Liars on real hosts that aim at the new gossip: false `Foster` messages, a parent's false backlog, and beats that name no certificate. Those were only read.
- More than 400 real hosts, several datacenters, delays, and wrong clocks.
- Real power cuts. The audit's only take away what a host has not synced of its store.
- `-fcordon-end-workers=now`, the recorder's new order of eviction, the links by which checked code calls other files, and the warming's rests.
- Logins and customers' files in a session's snapshot, beyond one real server.
- The old scripts of the other areas, and anything that landed after 4e941f34.
