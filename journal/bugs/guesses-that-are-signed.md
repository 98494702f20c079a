# A fault that only the sandbox's guess causes could get a signature

Ids: agent-37. Partly fixed. [A mixture of bytes](../decisions/unknown-bytes.md#the-limits) has expected failures in `unknowns.rs`.

A harness follows [unknown bytes](../decisions/unknown-bytes.md), and `check` mostly blocks [only a fault that is proven](../decisions/unknown-bytes.md#no-answer-rests-on-a-guess). The tests are in `unknowns.rs`. Signing no overrun that follows such bytes was built, and lost a real exploit's signature. Telling the two apart [is as hard as satisfiability](../decisions/unknown-bytes.md#the-limits). The rest of this file describes the time before that.

**How it shows.** A program reads outside an object, and divides by what it finds. With glibc's allocator it runs without harm. The sandbox has other bytes there, and the division gets a signature.

**Fix.** The twin's guard [needed a proof](signature-from-a-guess.md), but its detectors and members needed none, and nothing noticed a read during start-up.
Now all of them apply [one rule](../runs/native-harnesses.md#bytes-outside-an-object): the fault must occur with the copy's real bytes, and with each guess.

The guard needs a proof as well: the request read one unknown byte, once, and all 256 values lead to the fault. It needs none for a further overrun of an object that the request has over-read.

**Still open.** Detections need no proof, and the guard's covers only the request's own reads that a check sees. In each of these cases a fresh copy really has the fault, and it is signed.

| The fault is avoided only by | Why no guess finds that |
|---|---|
| A mixture of bytes, or a byte that changes between two reads, in a detection | A guess puts one value in every byte |
| A rare value, if a liar reports the fault, if start-up reads it, or if a detected request is costly or makes a system call | Only five values are tried then |
| Any value, in a `no_sanitize` function or just after `0x` in `strtol` | No check sees the read |
| Any value, in a real server's build | Its replays make no guesses |

**Test.** The expected failures in `reads.rs` and `unseen_reads.rs`, in `crates/sandbox/verdicts/tests`. Those of the fix call `assert_never_signed`, in `harnesses.rs`.
