# The engine: precompiled wasmtime

**The problem.** The prototypes favoured wasmi on toys and guessed at wasmtime for real parsers. Both
were built behind the same runner ("Replay with wasmi too, to compare the engines") and run with the
`guard` benchmark, one after the other, on a machine with a load of 90 to 230 on 32 cores. Start-up
and memory are medians of 2,000 live processes. This was before a module had a quick copy; `docs/signatures.md`
has wasmtime's present figures.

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

wasmtime wins even on the toys, where we expected it to lose. The prototype's cost was a new instance
for each request; here one instance is wiped and reused. And its code is a file that all the hosts
share, where wasmi translates a private copy. wasmi went in "Remove wasmi: precompiled wasmtime wins
on every count but load time". What we give up is an engine with no native code: each machine
compiles its own, checks the file's hash on every load, and never takes one from a peer.

**The engine is not a consensus parameter.** The module counts its own steps, so no engine's fuel is
involved, and an upgrade of wasmtime cannot change a verdict. The machine's stack could, since frames
differ between processors. So the module also counts its depth, and a request that overflows the
caller's 256 KB is run again on a thread with room to reach that count. We had trusted the module to do its counting,
until the fuzzer turned a block into a loop and hung. A host now checks every loop before it compiles a module. That
catches damage; an operator who signs a module can still give it any budget.
