# Checks that sleep inside the real server

`cordon cc` gives every function a checked copy, which runs only while a signature is armed. A check reads one byte of
shadow, and only the surroundings of watched objects are marked there, so a signature's object is covered at every site.
That costs more than the prototypes' best build, which covered less, and it misses the targets for 32 signatures.

[The heap](native-heap.md), [the keys](native-keys.md) and [what is still missed](../bugs/native-checks-gaps.md) have entries of their own.

## The problem

A signature names a site and an object. Its variants fault at other sites, or on other objects. In the prototypes, checking
only the faulting function stopped 1,670 of 2,000 variants, and 22 of 200 for the worst bug.

## What to check

The first five rows are the prototypes' figures, as a share of a plain build's speed. None includes the undo log.

| Design | nginx | Redis | Stopped, of 2,000 | Why not |
|---|---|---|---|---|
| The faulting function only | 0.85 | 0.97 | 1,670 | Misses the object's other sites |
| Look up every base pointer's bounds | 0.50 | 0.75 | 1,998 | Fired on 12 of 26 working idioms. Tuning reached 0.63 and 0.86 |
| Watched objects in their own range of addresses | 0.76 | 0.91 | 1,748 | Never sees an older object, or one from another origin |
| The functions that a replay saw touch the object | 0.70 | 0.84 | 1,997 | Only as good as the replayed inputs, and a name does not carry them |
| Only variable offsets, and all in the named function | 0.73 | 0.92 | 1,729, and 271 later | Misses an undersized struct, and most uses after free |
| **A shadow that marks only watched objects** | 0.45–0.48 | 0.73–0.75 | 1,977 | |

- **The shadow is only a filter.** A mark leads to the records of heap blocks, stack variables and globals, which decide. A
  stale mark costs time and cannot cause a fault, so arming needs no care for other threads.
- **The address rule** is the prototype's: an access is a fault only if it touches a byte that belongs to no live object. The
  base pointer says whom to blame. A plain load is judged by its first byte.
- **A named site** looks up every object that it is given, and so sees far jumps. Its checks mask their addresses with a word
  that arming sets to zero. That costs each other check one instruction, where a test of its own would cost two.
- **A named site may be given any object.** So while one is armed, all stack arrays and pool blocks have bounds, or every
  freed block spends a moment in quarantine. A site of a use after free also learns the origins that reach it.

The prototypes' "stopped" counts any fault in the right function. Ours counts only a fault that the first variant's signature
covers. The 23 others are variants of Redis's `range-past-end` with another site and another object, which need a second
signature. In 41 of the 1,977, the first fault was not covered and a later one was. Fully armed, all 2,000 were detected.

## Functions that never return

The prototypes tested for arming only on entry. A small server's parser is inlined into a loop that is never entered again.

| Option | Verdict |
|---|---|
| Test at the top of each loop | The signature arrives during the `read`, so the next request is parsed unchecked |
| Both copies in one function, with jumps between them | Not built. The dormant half would save the registers that the checked half needs |
| Rewrite return addresses when arming | Not built. It is free while dormant, but needs an unwinder inside every `read` |
| **After a call that may wait, test, and call a third copy with the live values** | Two instructions for each such call. Larger programs |

The first version still missed a dormant caller's buffer, overrun by a callee just after its `read`. So `main`, threads' first
functions and functions that are seen to take input keep their arrays on record even while dormant.

The test on entry is 13 bytes of machine code ahead of the function. It works for variadic functions and structs passed by
value, but a link-time optimiser would drop it, so `cordon cc` turns `-flto` off.

## Cost

Requests for each second of the server's processor time, as a share of a plain `-O2` build's, at commit 24f1de90. Each cell is
the median of 40 or 50 shuffled rounds. **The machine was very busy**, with a load of 65 on 32 cores, and two plain builds differed by up to 7%.
It has no instruction counters, and Valgrind cannot map the shadow. The 32 signatures are the server's five bugs and 27
random names, in three draws. The second figure in a cell is with the undo log on, and with no hook.

| | nginx | Redis | Redis, pipelines of 16 | Memory, MB: nginx, Redis |
|---|---|---|---|---|
| Plain | | | | 30, 18 |
| Dormant, in the two runs | 1.02, 0.98 | 0.94, 0.97 | 0.90, 0.88 | 36, 19 |
| One signature on a cold object | 0.70, 0.66 | 0.83, 0.78 | 0.62, 0.51 | 45, 28 |
| Its five bugs | 0.48, 0.45 | 0.77, 0.72 | 0.46, 0.43 | 63, 51 |
| 32 signatures | 0.45–0.48, 0.42–0.44 | 0.73–0.75, 0.72–0.74 | 0.44–0.46, 0.41–0.44 | 63, 52 |
| Everything, as a detector | 0.39, 0.36 | 0.65, 0.64 | 0.36, 0.32 | 71, 46 |
| AddressSanitizer | 0.36 | 0.64 | 0.37 | 438, 287 |

The targets for 32 signatures were 0.60 and 0.80 with a hook, and 0.40 and 0.65 without. Only the second pair is met.
Stripped, nginx grows from 0.9 to 10.8 MB, and Redis from 2.3 to 19.1.

On nginx, a signature that needs every pool block's bounds takes 0.68 down to 0.57, and one for a use after free to 0.56.
Two of Redis's signatures name the origin of nearly every command's arguments.

Arming Redis took 1.0 ms of processor time when it was empty, and 2.6 ms with a million keys. It took 23 ms when those million
were the named origin's, since each needs marks.

### What did not help

- **Moving the cold paths out of line.** LLVM's other two ways to lay out blocks gave 0.72 and 0.72, against 0.72.
- **Local tuning, in two batches.** The first made one test serve neighbouring fields, kept small variables off the record, and
  dropped atomic instructions in a program with one thread. The second gave each four checks their own mask, and shortened the
  pools' lists. With 32 signatures, Redis went from 0.73 to 0.75 and nginx from 0.52 to
  0.46, while the undo log's tests and the one-way addresses were added. We did not measure each change by itself.

We guessed that the checks themselves would leave nginx at 0.72, and that the rest would be small. The first was right. Not
tried: a points-to analysis that drops checks which no watched object can reach, and cheaper stand-ins for pool blocks.

## False faults

| Fully armed | Faults |
|---|---|
| The prototype's 26 idioms, at `-O0` and `-O2` | 0 |
| 1,004 csmith programs at `-O0` to `-O3`. Another 146 ran for over a second or crashed when plain | 0, and the same output |
| 8,000 legitimate inputs to nginx and Redis. The same with five signatures each | 0 |
| PCRE2's `make check`, built with autoconf and libtool | 0 |
| Six of GoogleTest's own suites, built with CMake as shared libraries | 0 |
| Redis's test suite, of which 2,888 tests passed | 1 site, since fixed |

Five of Redis's tests failed. Two fail on a plain build too, and two set an option to a value that this version refuses. The fifth looks
for a function's name in a backtrace, where an armed server has only an address: checked copies are not exported.

Redis's crash report reads the stack around a variable on purpose, in a function marked `no_sanitize("address")`. Clang drops that
attribute unless the sanitizer is on, so `cordon cc` defines a macro that turns it into an annotation. The spelling
`[[gnu::no_sanitize]]` then only draws a warning. A plugin for clang's front end would be cleaner, and needs another package.
