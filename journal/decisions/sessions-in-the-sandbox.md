# A message costs the same, however long its session

For a protocol with sessions, the guard must judge everything that a client has sent so far, and it avoids replaying all of that for each message by saving the run at the first instruction that
depends on where the input ends. An interpreter finds that instruction by tracking how every value in the program grows with the input's size. Each verdict is the same as that of a
whole replay, and a service that the interpreter cannot follow is simply replayed whole.

**The problem.** Replaying all that a client has sent for each message is quadratic. We could not ask for a harness that pauses, since the interface
is libFuzzer's, and services that we have never seen are written for it.

In this entry a *checkpoint* is a saved run of the harness, and a value's *slope* is how much the value changes when `size` grows by one.

## Options

| Option | Verdict |
|---|---|
| Replay the whole input | Built first, and still what short sessions use. Its cost grows with every message |
| Run the harness once with a huge `size`, and suspend it when it reads a byte that has not arrived | The simplest and fastest, but it gives other verdicts. A harness that splits its input into lines before it handles any would never fault, and a bug in its clean-up would never be reached. A guard that is blind is worse than one that is slow |
| Compile a third copy that carries a slope beside every value, and can unwind and rewind its stack | Exact, and perhaps ten times faster than an interpreter. But it makes each large module several times slower to compile on every host. Not built |
| **Interpret the quick copy, with a slope beside every value** | Exact. No change to the module, and a checkpoint is plain data, so its memory can be counted |

The interpreter may only ever say "clean". A failed check, a trap or an instruction that it lacks sends the message to a whole replay, so no
bug is ever named or proved by it. It runs the same metered code as the engine, and a test requires the two to count exactly the same steps on prefixes of
every fixture service's requests. Another tests each rule for slopes against the instruction's true results.

## What we guessed wrong

- **We first required each branch to hold for every size up to 16 MiB.** But many harnesses begin with `if (size > 65536) return 0;`, which would have stopped
  the checkpoint there for good.
- **One checkpoint was not enough.** The first version let a distant branch shorten the range of sizes for which the checkpoint is valid, and ran everything after a near one again for each
  message. A stand-in for `read` makes such a branch for each buffer, and Redis reads 16 KB at a time; a harness that copies its input makes one at once. Now every branch that
  shortens that range saves a checkpoint, and the end of the run is simply the last of them. That removed the special case, and with it a rule about doubling.
  A copy that runs to the end of the input is extended when more arrives. With 10,000 messages, the copying harness went from 2,193 µs a message to 32 (shared machine).
- **The request was the heap's first block**, so every later address depended on its size. It now has a fixed room of its own.
- **The first block's link lay inside that room.** The interpreter stopped at the first `free`, which showed that the same word was not wiped between requests.
- **The check for a far pointer used `a ^ b`**, which is not affine. The quick copy now makes the same test with a subtraction.
- **After a fault we took the thorough copy's step count for the session's**, so the rest of the next message looked too costly to try.
- **The cost of a message stayed level for the toy harnesses, but grew for Redis.** Redis tests the result of `read` for -1 and 0, which the compiler turned into a switch, and a switch had to have a fixed index. Only
  running a real server showed this. Other such idioms may remain; each costs time and never a verdict.
- **We expected the interpreter to be 30 times slower than compiled code.** It is over 100, partly because the last message is run twice. signatures.md has the figures.
