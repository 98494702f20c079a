# Finding faults: pointers that know their object

The sandbox compiles a service's C code to 64-bit WebAssembly with our own check on every memory access, and each pointer carries the number of the object that it came from.
So the sandbox knows which object a bad access was meant for, however far the access strays, and can name the bug after that object.
After a fault the program goes on, and bytes that it wrote out of bounds are kept aside and can be read back, so that one bug does not hide the next.

**Superseded in part.** An unfinished replay no longer blocks a request by itself: the guard now [reports the fault and holds the request](holding.md).

**The problem.** The sandbox must find what AddressSanitizer finds, in C that we have never seen,
then go on past the fault and say which bug it was. The starting design ran clang's sanitizer pass
on wasm32. We saw three things that this pass cannot give.

1. *Which object was meant.* A shadow map knows where an access landed. An index that the attacker
   chooses lands in another object's redzone, or inside another object, so variants of one bug get
   different names or none.
2. *Going on safely.* In recovery mode the pass reports and then makes the store anyway.
3. *A server's arithmetic.* With a 32-bit `size_t`, `offset + length > size` wraps where natively it
   does not. That is a fault on a legitimate request, and so a false signature.

| Option | Object known | 64-bit | What we must write |
|---|---|---|---|
| The sanitizer's pass on wasm32, with wasi-libc | No | No | A runtime, and a wrapper for each library call |
| Our checks on wasm32, looking objects up by address | Until a stray pointer is stored | No | The same, and an instrumenter |
| **Our checks on wasm64, with the object's number in the pointer** | Yes | Yes | An instrumenter and a C library |

Only the last was built; the comparison is reasoned. It needs no shadow memory, redzones or
quarantine, so a reset clears only what the request used: 2 to 6 µs for a whole 1 KB replay on the
small services. Checks go in before optimization, so names do not depend on inlining. Debian has no C
library for wasm64. Ours is compiled against glibc's headers and instrumented like the service,
which makes checked wrappers unnecessary; the host does floating point, in Rust.

**How we know that it agrees.** A harness hashes a library's output and faults on one bit of the
hash, so equal verdicts mean equal results. Against native builds, on 20,000 mutated inputs each,
there was no difference for expat, libyaml, http-parser, md4c, Lua 5.4, stb_image, libpng with zlib,
and jansson. (A one-off run of the `accuracy` benchmark; the tests use the same trick on our C
library.) Those modules are 80 to 950 KB; the six that were timed built in 3 to 13 s.

**A very long function.** PCRE2 had not built after 16 minutes, with 18 GB in use: its matcher is one function, of 390,000 instructions once the checks are
inlined. A build that left that function unoptimized had not finished in 100 s. With its checks left as calls the whole build takes 50 s, so any function of over 40,000 lines of LLVM IR is now built that way. Each check then costs
one step of the replay's budget. The interpreters of Lua, Duktape and SQLite are shorter than that, and build in 50 to 180 s.

**What we got wrong.**
- jansson at first differed on 1,068 of 20,000. Its hash reads past a key unless it sees
  `__has_feature(address_sanitizer)`. The compiler now reports that feature, though the sanitizer's pass never runs.
- A word that straddled the end of an object read as zeros, which changes what a program with a
  harmless over-read computes. It now gets the bytes that are inside.
- A 64-bit index carried into the object's number: 77 of 108 variants got through in the independent
  trial. The check now takes the object from the pointer that was indexed.
- Charging a step for 16 bytes copied let a `calloc` of 16 KB for each 3-byte record exhaust the
  budget. A step now pays for 128 bytes.
- We thought that dropping a bad write was harmless. In the blind trial the program read its overflow
  back, found it cut short, and gave up before its next bug. With made-up values that a parser refused,
  that hid 250 variants which reach their bug natively. Overflows are now kept aside, and scattered reads
  get zeros. Our first fix kept only overflows that had no gaps, and hid 377 other variants behind a half-written struct.
- Two additions made correct programs fault, which we learned when a reviewer tried them. Poisoning one small array also poisoned a neighbour in the same
  granule, and `strtod` took the part of a huge block that has no memory behind it for an empty string.
- A second reader found four holes in the keeping of overflows, and each now has a test. An overflow of over 4 KB, or one that came after 1,024
  others, was dropped, and could hide a later bug. A wrapper's own overrun renamed its caller's. And after a
  *tolerated* write, `strtod` could fault on reading it back, and growing a huge block used up the budget.
- We believed that an input is no variant if a stray read ends the parse before the bug, since that read gets zero from AddressSanitizer's redzone
  too. But a real server has no redzone. The guard now also tries the request with 1 as the value read. Together with the longer overflows, that took the blind trial's 2,123 such variants to 0.
  Only a request that has already tripped a real fault pays for the second try.
- A kept overflow was not read back whole. A word that straddled the end of the object got the bytes inside it, and zeros for the rest.
  Jansson hashes a key by words, so it lost its own key and ended at an assertion, which hid 1,838 variants in the blind
  trial's set `b`. The word now gets the rest from what was kept, and on fresh requests no variant was hidden. `memcmp`, `memchr` and
  `memrchr` stopped at the end of the object too, and now go on. We did not make `assert` carry on, because that runs code that no server would. Nor did we block every request that ends early after a
  fault, because that would block without a certificate.

**One out-of-bounds store for every kind of access.** Each of those changes fixed one way of reading an overflow back, and we knew of three more. So we
wrote down the first 18 ways (`crates/sandbox/tests/cases/read_back.c`), each followed by a second bug. **17 hid that second bug.** Among them were a write before an object,
a write to a freed block, and `strtod`, which got the right length and the wrong value. With `-fsanitize-recover=address` the native program
reaches the second bug in 14 of the 17; the rest write where it cannot go on, or to a block that it then moves.

| Option | |
|---|---|
| Fix each function (as before) | The overflow lay in the instance, apart from its object, so each caller had to join the two. None could make a store across the edge |
| Leave room after each object (reasoned) | Bounded by that room, and clean requests pay for it |
| **Keep the bytes on the host, by object and offset** | One `read` and one `write` serve loads, stores, copies and the library. A store that fails its check is diverted, and a call then moves its bytes to the host |

The part of a huge block that has no memory behind it is the same problem without a fault, so we removed its separate mechanism. Random scripts of 20 operations now give
the same results in objects that are too small, freed or huge as in roomy ones. A reviewer's own model went from 4,179 wrong of 10,000 to 0.
The price: a failed store takes about twice as long. `qsort` still leaves out elements that were never written, since a
comparison that followed their null pointers would give one bug a second name.

A runaway loop used to be ended 1 KB outside its object, and a program that counted the loop's turns noticed. The loop now runs for 64 KB, and beyond that the replay counts as
unfinished, which blocks the request. Doing that at 1 KB would be cheaper, but would block most over-reads with a 16-bit length before any certificate.
As it is, one more of the first trial's 114 bugs, a size that wraps, is blocked before its report.

**Speed.** Best of many runs, in µs, on a busy machine; two runs of the same code differ by 3%.

| | picohttpparser, 32 KB | cJSON, 40 KB | Kept |
|---|---|---|---|
| Checks as first written | 42 | 944 | |
| One saturating comparison in place of two | 43 | 975 | No |
| Branch hints on the failing path | 42 | 932 | No |
| Keeping a stepped pointer's origin, so its bounds are loaded once | 29 | 945 | Yes |
| A check that traps, with a second copy of the code to replay on a fault | 35 | 650 | Yes, later |

We first turned the last option down, since it doubles the module and makes an exploit cost two replays. But large
documents missed the aim without it. So a module holds the program twice: a *quick copy* that stops at the first failed check, and a *thorough copy* that goes on and names the bugs.
A detection need not pay twice, because it is expected to fault, so only the guard tries the quick copy. These are later attempts, on documents of 36 KB, best of 60:

| cJSON | Quick copy | Thorough copy | Kept |
|---|---|---|---|
| As it was | 480 | 982 | |
| The count of steps in a local, and not a global | 495 | 995 | No |
| Short copies and fills done inline | 474 | 980 | No |
| That, and `-O3` | 479 | 981 | No |
| Checking each bound that is loaded from a struct (see [naming a bug](naming-bugs.md)) | 489 | 1,221 | Yes |

So a large exploit's replay is no faster than it was: the check in the last row used up what we had gained.
Later still, on another machine, from 520 and 1,345:

| cJSON | Quick copy | Thorough copy | Kept |
|---|---|---|---|
| Whole numbers read without floating point | 512 | 1,343 | Yes |
| The table of objects addressed by a constant offset, alone | 558 | 1,414 | |
| Both, and a guard region as large as that offset, so that the engine does not check it | 485 | 1,323 | Yes |
