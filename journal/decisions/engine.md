# The engine: precompiled wasmtime

Hosts run the sandboxed copy of a service with the Wasmtime engine, which compiles the WebAssembly module to native code once on each machine.
We also built it with the wasmi interpreter, and Wasmtime was faster on every request that we measured and used less memory in each process.
The module counts its own steps and depth, so the choice or version of the engine cannot change a verdict.

**The problem.** Our prototypes had favoured wasmi on toy programs, and we could only guess that Wasmtime would win on real parsers. We built both
behind the same runner ("Replay with wasmi too, to compare the engines") and ran the
`guard` benchmark on each, one after the other, on a machine with a load of 90 to 230 on 32 cores. Start-up
and memory are medians of 2,000 live processes. This was before a module had a [quick copy](finding-faults.md), and [the page on signatures](../../docs/signatures.md)
has Wasmtime's present figures.

| | wasmtime 48, precompiled | wasmi 2.0, lazy |
|---|---|---|
| `mailgate`, 1 KB, p50 | 3 µs | 32 µs |
| picohttpparser, 1 KB | 6 µs | 41 µs |
| cJSON, 1 KB | 26 µs | 695 µs |
| cJSON, 16 to 64 KB | 1.9 ms | 20 ms |
| Using up the budget of a 1 KB request | 11 ms | 25 ms |
| Load: `mailgate`, cJSON | 0.21, 0.25 ms | 0.07, 0.10 ms |
| First replay: `mailgate`, cJSON | 0.18, 0.28 ms | 0.76, 2.6 ms |
| A process's own memory afterwards: `mailgate`, cJSON | 68, 88 KB | 180, 436 KB |
| Compiling, once for each machine | 8 to 316 ms | None |

Wasmtime wins even on the toy programs, where we expected it to lose. It had been slow in the prototype because that made a new instance
for each request, whereas here one instance is wiped and reused. Also, its compiled code is a file that all the hosts on a machine
share, where wasmi translates a private copy. The commit "Remove wasmi: precompiled wasmtime wins
on every count but load time" removes wasmi. The price is that hosts now run native code. So each machine
compiles its own, checks the file's hash on every load, and never accepts compiled code from a peer.

**Hosts need not agree on the engine.** The module counts its own steps, so the engine's own metering (fuel) is not
involved, and an upgrade of Wasmtime cannot change a verdict. The machine's stack could change one, since stack frames
differ between processors. So the module also counts its depth of calls, and a request that overflows the
caller's 256 KB of stack is run again on a thread with enough room to reach that count. We had trusted the module to do its counting,
until the fuzzer turned a WebAssembly block into an uncounted loop and the replay hung. A host now checks that every loop is counted before it compiles a module. That
check finds damage, but an operator who signs a module can still give it any budget.
