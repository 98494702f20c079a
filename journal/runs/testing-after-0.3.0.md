# Testing after 0.3.0

One tester, a model that wrote none of the code, read the changes after d7b9108c as they came, and tried small servers against them. The control was 0.3.0, or the commit before a change. The builds were debug builds on a machine with a load of 60 to 900, so no time here is a benchmark.

## Found

| Find | Since | Outcome |
|---|---|---|
| An attack of two connections got no signature if each request called `srand` | 908fca2a | Fixed |
| A fault that needed six bits of two draws sent out both whole, and so the state of `lrand48` | 908fca2a | Fixed |
| `rand` took the random bytes of 0.3.0's evidence, so `upgrade` said that an unfixed bug no longer tripped | 908fca2a | Fixed |
| An attack got no signature if the server's key was for RSA-PSS | e32eb808 | Fixed |
| The same with TLS 1.2 and a key of P-521, or a renegotiation | e32eb808 | [sandbox-510](../bugs/tls-that-the-sandbox-lacks.md) |
| A worker's key, in DER or raw, left the host under `back_ends_first` | 97c288cb | Fixed for binary keys. The manual says that passwords and keys in text do leave |
| The status said "protected" while a stock daemon ran that had closed its descriptors | a32bc83c | Fixed |
| An armed server could read from a client that it had just closed | 7725c627 | Fixed. That client still sees the end only once the request can no longer be undone |
| A handled `raise(SIGABRT)` was reported as a crash | 78a84211 | Fixed |
| A short read found old bytes beside a union, a struct with no array, an argument that is passed by value, and the first global | 0.3.0 | Fixed |
| A host started its first server of a build that it lacked unarmed, if it was cut off or its agent was down | 8c1732b2 | [Fixed](../bugs/build-that-is-not-held.md) |
| A signed attack passed if its own request loaded the plug-in with the bug | 0.3.0 | [cc-510](../bugs/attack-loads-its-plug-in.md) |

The tester ran each fix against its find. Ten of the twelve came with new mechanisms. Most were first suspected from reading the change, and none from the runs with random faults.

## Held

| Part | What was tried |
|---|---|
| The search for evidence | Other clients' requests in ten forms, needed only for their number, with threads, forks, a log and TLS. Only replay-11's words of two letters left, as in 0.3.0. No name or protocol of a victim's TLS left |
| Its bound on trials | A record of 16 bytes between two of 3,000 with checksums, none answered: it was overwritten in four runs of four. 0.3.0 sent it out, in one run |
| Rewinding | A count in shared memory, in a file by three ways, in a thread's variable, and in protected, moved or new memory. All eight were signed with no leak. The protected page made a rewound trial differ, which the search noticed |
| Crashes' names | 39 calls and accesses, two wild pointers and three sets of flags, against 0.3.0. The only change is that three calls lost an innocent function's name |
| Reports of crashes | Eleven ways to crash were each reported once, and seven ways to recover were not |
| Short reads | Arrays, nested structs, literals, variable arrays, `alloca`, scopes, and 18 sizes from seven allocating calls |
| TLS | Twelve more mixes of key, version, client's certificate, group, cipher, key update and fork |
| Two operators' race of `observe` | The exploit passed in 0 of 12 tries, and with 0.3.0 in 3 |
| A mixed fleet, three times | 20 hosts and 7 seats, half on 0.3.0, with servers from both compilers. In 36 of 48 outbreaks, two members and two other hosts were killed, paused or cut off. Every healthy server was armed within 0.3 s, and every other within 0.5 s of its return. No host that was cut off stayed ready. All 25,475 legitimate requests were answered, and both versions' audits passed |

Three parts of [the check of the promises](../../docs/promises.md) ran on d78cfb49. The last mixed fleet ran on ae0b103e, after all the fixes above.

| Part | Record | Result |
|---|---|---|
| `rolled`, from 0.3.0, seed 9101 | 12,633 calls, 10,403 legitimate requests, 2,021 attacks | All held |
| `servers`, seed 9101 | 23 faults, 35,456 calls, 46,414 legitimate requests, 8,093 attacks | All held |
| `servers` again, with that seed, on ae0b103e | 25 faults, 45,327 calls, 68,973 legitimate requests, 8,482 attacks | Every promise held, but **the run failed:** the judge missed one of its 17 planted breaches, for S6. The judge is that of 0.3.0. The plant was at fault, as below |
| `liars`, seed 9102 | 50 hosts, 31,287 calls, 593,006 lies | Safety held. **Deadlines broke:** three bugs were confirmed after 1.20 to 1.44 s, and six reached a first log after 1.05 to 1.64 s, near bad leaders or a storm of junk. The load was over 100, and there was no control |
| `liars` again, with that seed, on ae0b103e | 50,598 calls, 487,714 lies, at a load of 10 to 20 | All held. Both the code and the load differed, so this does not show which ended the misses |

The missed plant turns the last three legitimate requests to a harmed host into timeouts. In that record, all three met a server that the run had itself paused. The judge leaves such requests out of S6, and `planted.py` does not, though its plant of a slow request does.
The judge did report all three under S3 and B4. Planted in the last three that met no pause, they were reported under S6 too. So the run's verdict on S6 stands. The plant is not mended, and can fail another run in this way.

## Leads

- An attack of 2,000 bytes behind a checksum, on a server that works for about 0.1 s, was signed after 64 s, and by 0.3.0 after 23 s. That is one run each. With ten times the work, neither had signed it after two minutes.
- Since da75859b a trial ends after about 150 ms, so a victim's word may stay if its stand-in only makes the server slow. That was read, and not run.
- Neither version signed an attack that needed 80 other connections, nor one behind TLS 1.3's later request for a certificate.
- Not tried: `import` beyond its own cases, `cordon wrap`, EINTR, GnuTLS, the hook for a cipher, an escape through a rewinder, the budget for sandboxes, the deletion of retired builds, forged notices and preimages, and every option of `cordon cc` that is off by default.
