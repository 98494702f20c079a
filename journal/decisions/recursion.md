# Runaway recursion

A replay has a budget of steps, and a recursion earns more as it goes deeper: a million steps for each new 32 KB of native stack that it would fill. So a short request can
reach the 8 MB at which recursion is a fault, while a loop that goes no deeper still runs out as soon as before. The sandbox's estimate of a native stack frame
now also counts the function's scalar variables.

**The problem.** In an outside trial, a recursion that crashes PCRE2 10.00 natively in 15 ms was over budget here, and so allowed: 0 of 56
variants were blocked. The module already counted its depth, but our one test of that recursed once for each byte of its request, so the
budget grew with the depth. A pattern of ten bytes has a million steps for 100,000 frames.

| Option | Verdict |
|---|---|
| A larger budget for every request | Every costly junk report gets dearer, in services with no recursion too |
| Call it a fault if the budget ends while the stack is still growing | A legitimate deep request could be certified as an exploit |
| Run it again with a large budget if it ended deep | One threshold decides: a service whose nesting limit is just above it hands out the whole large budget |
| **Earn steps by going deeper** | The extra work is in proportion to the stack that is really used, and is the same on every host |

The rate is 32 steps for each byte, which the least budget of a million already allows for the first 32 KB. At most it adds 268 million steps,
which is in the order of a second, and only in a service that does have an unbounded recursion. A higher rate would detect slower runaways,
but could not confirm them inside the deadline.

## Frames

The old estimate was 80 bytes for any function without arrays. It was wrong both ways on `crates/sandbox/tests/cases/recursion.c`, by clang's `-fstack-usage`
with the return address added:

| Bytes a level | `-O2` | `-O0` with AddressSanitizer | Old estimate | New |
|---|---|---|---|---|
| One parameter | 16 | 32 | 80 | 32 |
| 48 numbers live across the call | 400 | 416 | 80 | 408 |

So a depth of 150,000 in the first was a false fault, and 30,000 in the second was missed. We considered taking true sizes from a second, native
compilation. But the table shows that native builds differ by a factor of two among themselves, so there is no one true size to take.
