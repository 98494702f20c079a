# Overruns that AddressSanitizer misses

The guard blocks a request that trips a certified out-of-bounds access, even when the access lands so far from its object that AddressSanitizer does not report it.
Which of those accesses AddressSanitizer reports depends on the compiler and its flags, so there is no one native answer to match.
We built the alternative, and letting such accesses pass also let thousands of real variants through.

**The problem.** AddressSanitizer is our ground truth, and two trials block requests that it passes: about 4,700 in a
million for picohttpparser, and 8 to 13 for Mini-XML. All are damaged at random, and all trip a planted index into a
constant table. The sandbox judges an access against the object that it was meant for. AddressSanitizer asks only
where it lands, and these land inside a neighbour.

**There is no one native answer.** Each mark is one bad value of the index, nearest first, and `#` is reported.

| Build | Mini-XML's `codepage`, 32 values | picohttpparser's `signed-index`, of 128 |
|---|---|---|
| `clang -O0` | `########.....................###` | 101 |
| `clang -O0`, sections sorted by name | `########........................` | 92 |
| `clang -O2` | `########.....................###` | 53 |
| `gcc` | `########...#############...#####` | 46, and none of the nearest 32 |
| `clang -O2`, with `-fsanitize=local-bounds` as well | All | All |
| The sandbox | All | All |

Only 15 of the 128 are reported by both compilers at every level, and 118 by at least one. The reports that follow a
gap are a neighbour's redzone, so no rule about distance can match even one build.

**The exact native check agrees with us.** We took requests that `clang -O0` passes, and ran them with `local-bounds`.
It reported 13 of 340,000 for Mini-XML and 993 of 211,283 for picohttpparser: the same ones as the sandbox, and no other.

**We built the other choice** (d99a4fa, removed in 42bcce3): pass an access that starts from 32 bytes to 64 KB outside its object.

| Same requests, `clang -O0` as the truth | Pass them: variants allowed | blocked | **Block them**: variants allowed | blocked |
|---|---|---|---|---|
| picohttpparser | 4,191 of 20,004 | 0 of 200,000 | 0 | 1,009 |
| `offsets` | 1,833 of 20,006 | 0 of 200,000 | 0 | 0 |
| llhttp, json-c and Mini-XML | 2,310 of 108,000 | 0 of 1,020,000 | 0 | 13 |

With that choice, the detection of `signed-index` was not even an exploit. We could instead copy one compiler's layout of globals,
but the heap and the stack would remain, and a server's own build has no redzones at all. An index that lands in
another object is the variant that an attacker wants. So these stay blocked, and the trials go on counting them against us.
