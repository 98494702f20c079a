# Fuzzing: past the cryptography

We fuzz the decoders of packets, files and requests, and also a whole live host, with libFuzzer.
The fuzzing harness encrypts each input with a real key and accepts nearly every seal, so that inputs get past the cryptography to the code behind it.
A run of over 100 million inputs, on older code, found no panic, hang or excessive allocation. [The latest run](../runs/last-checks.md) was much shorter.

**The problem.** Random bytes die at the first tag or seal, so a plain fuzzer would spend 100 million
inputs on one failing comparison.

| Question | Choice | What we turned down |
|---|---|---|
| How to get past the link? | The harness encrypts the fuzzer's frames with a real key | A switch that turns encryption off: it would ship |
| And past seals? | A `Verifier` that believes nearly all, so the live host faces a whole fleet of traitors | Real seals: no mutation would reach a quorum |
| Where do samples come from? | The code makes them at each start | A corpus in the repository, which goes stale at the next change of format |
| How is it built? | libFuzzer on stable Rust, with only our own crates instrumented (`scripts/fuzz`) | `cargo fuzz`, which instruments Wasmtime and the curve arithmetic too. We did not time the two |
| What is "unbounded"? | A counting allocator: an allowance, plus 128 bytes for each byte of input | libFuzzer's memory limit alone, which would miss 200 MB |

**The long run:** 110,700,000 inputs in half an hour of a busy machine, with no panic, hang or excess.

| Target | Input | Inputs | Edges reached |
|---|---|---|---|
| `datagram` | Bytes at the socket | 20,000,000 | 177 |
| `fragments` | Frames and shards from enrolled hosts | 2,000,000 | 721 |
| `message` | A message's bytes | 40,000,000 | 1,672 |
| `host` | Conversations with a live host, which then restarts on a damaged store | 500,000 | 9,005 |
| `roster` | The roster file | 10,000,000 | 572 |
| `record` | One record's bytes | 25,000,000 | 1,066 |
| `store` | The store file, through recovery | 1,000,000 | 4,343 |
| `module` | A module file, loaded and run | 200,000 | 1,326 |
| `api` | HTTP at a whole agent | 2,000,000 | 5,156 |
| `proxy` | Requests at the proxy | 5,000,000 | 284 |
| `spoe` | HAProxy's frames | 5,000,000 | 395 |

The `spoe` target has since gone with [HAProxy's filter](padding.md#haproxy).

The fuzzer was run twice more as the code changed, and found nothing: in full on "Fetch a whole batch's proofs in one trip...", and on
"Recall a member's notes in order..." with all but `api` complete, which is 108,700,000 inputs. The last run, in full on
"Survey the fleet only before a host is ready...", found nothing either.

The cheap decoders make most of the count. `host` is the deepest, and was still finding new paths at the end.

Inputs were at most 8 KB, so the one allocation bug that we know of (4 MB of empty lists) was found by
reading, and has a test of its own. The `host` target keeps all but one seat below round 40: f+1
traitors can send a member to any round, and it walks there one round at a time. The module's
WebAssembly is left to Wasmtime, and Suricata's lines to `serde_json`. The operator's export file is
not a target, though its blocks and candidates are decoded by the same code as messages.
