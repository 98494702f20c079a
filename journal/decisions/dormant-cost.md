# What a dormant server pays

A dormant server keeps its pools' stand-ins and all its resume points, and so misses the targets of 0.97 for nginx, 0.98 for Redis and five times the plain size. Each could be dropped by an option of `cordon cc`. Both options are deleted, because each left something unchecked, and 10f9e236 has their code.

## How we counted

The machine was busy, and counts no instructions. So a tracer stepped through ten requests of the benchmark's mix, one instruction at a time, and noted each address. A repeated string instruction counts once for each round, and the counts for nginx vary by about 700 with its clock. The kernel's work is left out, and is more than half of a request's time.

| Build | nginx: instructions a request | Lines of code touched | Size | Redis: instructions | Lines | Size |
|---|---|---|---|---|---|---|
| Plain | 30,600 to 31,300 | 1,065 | 0.90 MB | 9,200 | 967 | 2.33 MB |
| 0.3.0 | 42,000 to 42,700 | 1,445 | 12.8 times | 11,400 | 1,228 | 8.9 times |
| Now | 41,700 | 1,479 | 12.9 times | 11,400 | 1,242 | 9.0 times |
| `--cordon-bare-pools` | 35,300 to 36,000 | 1,385 | | Has no pools | | |
| That and `--cordon-few-resumes` | 32,600 | 1,264 | 8.3 times | 10,800 | 1,158 | 6.0 times |

Sizes are of stripped programs. "Now" includes the floors of the runtime and the margins of blocks and arrays, but not yet those of other variables. By processor time, on a busy machine, it keeps 0.85 of nginx's speed and 0.93 of Redis's, where an earlier run gave 0.3.0 0.83 and 0.94. nginx with bare pools had 0.88 in that run. The last row was not timed.

Of nginx's 11,400 extra instructions, 7,500 are stand-ins and their annexes, about 2,700 are entry tests, resume points and origins, and the rest is the allocator and the stand-ins for reads and waits. In Redis the allocator costs as much as the C library's, and half of the rest is the stand-ins for reads and waits, and the hook.

## What each change gave

| Change | Gain | Kept |
|---|---|---|
| A listed allocator that only returns another's block makes no second call of the runtime. A block of another parent finds its annex without the slow path | Together 1,150 instructions a request in nginx, after the margins' own stores | Yes |
| `malloc_usable_size` saves no registers for loans | 140 in Redis | Yes |
| Resumed copies with no loop leave the test of the shadow to the runtime | 7 to 11% of the resumed copies, which is 2 to 3% of the program | No. It is in the history as "try smaller checks in resumed copies" |

## Did it get slower after 0.3.0?

No. The share of 0.85 came from a loaded machine. In the same turns on such a machine, dormant nginx kept 0.80 with 0.3.0, 0.83 with 694dc24a and 0.81 with quiet copies, and single rounds differed by 0.1. The counts of instructions above agree.

A separate path for a pool's usual block, with no locking or copying, took 80 instructions in place of about 100. But a quarter of nginx's blocks come from another parent than the last, and then paid for both paths, so a request gained nothing. We kept only a shorter calculation of the alignment.

Quiet copies make programs larger still.

| Stripped size, in times the plain build's | nginx | Redis | HAProxy | PostgreSQL | PHP |
|---|---|---|---|---|---|
| 694dc24a | 13.0 | 9.0 | | 12.1 | 6.6 |
| With quiet copies | 15.7 | 11.3 | 14.3 | 15.5 | 7.8 |

## Links

Each copy's call of another file's function had two versions, with a test of two flags between them, and each checked one would have needed about 85 more bytes to note a library's crash or overrun. In a checked copy it is now one call, of a stub that the ELF file shares. A resumed copy also gets its first five values in registers, and not through a buffer.

| Build | Two files of nginx | All of nginx, stripped |
|---|---|---|
| 10f9e236 | 1,288 kB | 14.1 MB, 15.7 times |
| ... with `-fcordon-few-resumes` | 1,237 kB | |
| ... with the five new kinds of fault | 1,505 kB | |
| Those kinds, links, and values in registers | 1,195 kB | 13.3 MB, 14.8 times |
| Today: two of those kinds, and quiet copies that make the test themselves | | 13.4 MB, 15.0 times |

Dormant functions have no links, so their change shows the registers by themselves: from 1.11 to 0.95 MB.

The stub's extra jump has a price. These are nginx's shares by processor time, from three or four rounds in turn on a busy machine, so a difference of 0.01 is barely shown.

| | 10f9e236 | Links everywhere | Today |
|---|---|---|---|
| Dormant | 0.90 | 0.91 | |
| Quiet: the mean of four bugs, in two runs | 0.695, 0.703 | 0.675, 0.695 | 0.703 in the second |
| Alert, in the same runs | 0.51, 0.57 | 0.50, 0.53 | 0.54 in the second |
| A detector | 0.24 | 0.22 | |

An alert server and a detector also pay for the notes of library calls.
With links, `examples/run first-hit nginx --variants 60` gave [the same counts as before](quiet-level.md#speed) at both levels. Under `contain nginx --seconds 3`, 3,000 attacks ended no process, and all 150,000 replies to bystanders were right.

**Five times is out of reach with these copies.** Of nginx's 13.3 MB, dormant code is 0.9, checked and quiet copies 4.8, resumed ones 2.7, and the tables of sites 3.3. A function that calls nothing has no resumed copy, and nothing at compile time says which others are cold. Any of them may be running when a named object is made.

A first version made the frame of a deep recursion 16 bytes larger, and the corpus of correct programs failed. With fewer blocks in the function, the back end kept the frame's address in a register. It is now worked out afresh.

## Cheaper resume points

PostgreSQL's dormant code was 2.3 times as long as its plain code, though a request runs only a third more instructions. Reading it showed two kinds of waste at resume points. An address such as `&r->etag` that was worked out before a call stayed in a register, so that it could be handed over, where the plain build folds it into its use. And each point had its own code to store the same ten values.

| Each change is added to the last | nginx, stripped | Its dormant code | Dormant code of four files of PostgreSQL |
|---|---|---|---|
| The plain build | 0.90 MB | 543 kB | 60 kB |
| ecf1c936 | 13.44 MB | 948 kB | 135 kB |
| The table of sites has 9 bytes for each, and not 24 | 12.83 MB | The same | The same |
| Addresses are worked out where they are used | 12.22 MB | 795 kB | 111 kB |
| Points share the stores of their common values | 12.17 MB | 774 kB | 101 kB |
| 0.3.0, which has no quiet copies | 11.49 MB | 1,099 kB | |

All of PostgreSQL went from 118 to 103 MB, or 12.2 times the plain size, and its dormant code from 11.6 to 8.4 MB. The table's row is the difference in its section, and was not built apart.

A tracer stepped through one fixed request, 8 times in nginx and twice in `postgres --single`.

| Instructions, lines of code and pages of code in a request | nginx | PostgreSQL |
|---|---|---|
| Plain | 20,900, 856, 87 | 96,900, 2,928, 340 |
| Dormant, at ecf1c936 | 32,100, 1,252, 135 | 128,200, 3,800, 448 |
| ... with addresses | 30,700, 1,226, 128 | |
| ... and shared stores | 30,700, 1,211, 127 | 124,400, 3,625, 428 |

| PostgreSQL's share of plain speed: the median and range of seven rounds in turn, on a loaded machine | By requests | By processor time |
|---|---|---|
| Dormant, at ecf1c936 | 0.74 (0.71 to 0.80) | 0.71 (0.70 to 0.80) |
| ... with all three | 0.87 (0.80 to 0.88) | 0.77 (0.75 to 0.80) |
| With `long-reversal` signed, at ecf1c936 | 0.38 (0.34 to 0.39) | 0.33 (0.29 to 0.34) |
| ... with all three | 0.40 (0.37 to 0.41) | 0.34 (0.31 to 0.36) |

Processor time is the safer column there, and its ranges overlap. In nginx no change could be told from the noise, alone or together.

These were tried on the four files, and dropped.

| Idea | Result |
|---|---|
| Pass the rarest values in registers, and not the commonest | Resumed copies grew by 3% |
| Pass none in registers | They grew by 10% |
| Repeat comparisons too | 1% less dormant code, but it changes which reads count as only steering |
| Compile resumed copies for size | They shrank by 2 to 4%. An interpreter's loop may run in one for long |

## What stands in the way of each target

| Target | Obstacle |
|---|---|
| Dormant nginx, 0.97 | The runtime has 5.5% of its samples, and 8,100 instructions a request. Most are for pools' stand-ins: 43 blocks of 105 instructions each, and their annexes. Only [padding inside the pool](#what-to-try-next) would remove those |
| Dormant PostgreSQL, 0.93 | It runs 28% more instructions, on 24% more lines, and no function has over 3.3% of the samples. They are the tests at each entry and after most calls, the origins and the margins. The runtime has only 4%. HAProxy and PHP were not profiled again |
| Quiet, within 0.03 of dormant | [The undo log](quiet-level.md#what-stands-in-the-way). A quiet nginx takes 58,600 instructions for a request of the benchmark's mix, and a dormant one 35,500 |
| Alert, no worse than 0.3.0 | With 32 signatures, the kernel has 37.6% of nginx's samples, and 40.3% in 0.3.0's build. So it is about 7% slower. A call through a pointer now passes the quiet copy's gate, which has 1.8%, and links have 0.7% |
| Five times the size | Of nginx's 12.2 MB, checked copies are about 3.1, resumed ones 2.4, quiet ones 1.7 and tables 2.8. The checks' cold paths are 1.5 MB of those, at 35 bytes each. A stub for each pair of registers might save a third of that, which is 4% |

## Why the two options are gone

- **`-fcordon-few-resumes`.** Quiet copies need the resumed ones anyway, so it saved 4% of the program and not a third. It still left a first attack unchecked.
- **`-fcordon-bare-pools`** saved 6,000 of dormant nginx's 11,000 extra instructions. But a pool's block then had no margins, so a short read showed its neighbour's bytes, and no signature can stop that. Plain code could not have cleared such a block for [a signature of unwritten bytes](new-kinds-of-fault.md#unwritten-bytes) either.

## Why resume points stay

We expected to keep them only in functions that wait for input. But a file does not show that `read_line` in another file waits, and its caller then handles the first attack after arming unchecked. The case `event_loop` in `bugs.c` shows that with the option. We considered these, and built none:

- **Deciding at the link.** With opaque pointers, a call through a pointer matches so many functions that nearly all may wait.
- **One copy with several entries,** in place of a checked and a resumed one. It would save a quarter of the program. But values that come through the second entry have no base pointer, which changes whom a check blames.

Even with no resumed copy at all, the checked copy is 5.6 times Redis's plain code, and the tables of sites are 3.5 MB. So five times needs smaller checks, and not fewer copies.

## What to try next

Let the pool itself leave the padding, by adding 16 to the size that a listed allocator is given, and keep the piece's record there. That needs no annex and no copy, and older blocks keep their bounds. It changes when a pool fills, and arming would have to trust records that lie among a client's bytes.
