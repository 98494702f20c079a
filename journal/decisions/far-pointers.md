# Offsets of 64 bits

A pointer in the sandbox holds its object's number in its top bits, so adding a huge offset from a request could turn it into a pointer to another object.
Such a sum now gets a table slot of its own, which records the original object and the true offset; we call it a far pointer.
Apart from the exceptions listed below, variants of one bug therefore keep one name whatever their offset, and pointer comparisons give the answers that they would on a real server.

**The problem.** A pointer carries its object's number in its top 22 bits, and a 64-bit offset from the request can reach those bits. A direct access
was safe, since its check knows the pointer that was indexed. But a sum that was stored or passed on belonged to another object, or to none, so the
variant got another name. And our pointers are higher than a server's, so `p + n > end` wrapped for offsets that natively fail the check:
a request that AddressSanitizer passes could be blocked. An attacker's review found both. To measure the problems we wrote 31 shapes of code
(most are in `crates/sandbox/tests/cases/distant_pointers.c`), and tried each with 368 offsets: round, random, and aimed at a neighbour.

| | Before | At 734817e |
|---|---|---|
| Variants with a far offset that a detection with a near one does not block, or the other way round, of 5,152 | 2,092 | 0 |
| Checks that wrap differently from a native build, of about 2,200 | 213 | 0, but two of the six shapes were then given up: see below |
| Correct arithmetic that was reported | A write that went from one global to another by their difference | None |

| Option | |
|---|---|
| Pointers of 47 bits, as on a server (reasoned) | Cures the wrapping at its root, integers included. But 22 bits of object leave 25 for the offset, so every 32-bit index would carry |
| Compare pointers by their signed difference (reasoned) | Free, and wrong for half of all offsets in place of a few |
| Saturate a large sum (reasoned) | `p + n - n` and `q - p` no longer come back |
| Keep the plain sum, and note on the side where it came from (reasoned) | An aimed sum *is* a good pointer to the neighbour, so no note can tell it from a legitimate one |
| **Give the sum a slot of its own, which stands for its object and the true offset** | Built. Differences and comparisons look it up |

The quick copy only tests whether a stored sum has changed its top 30 bits, and leaves the rest to the thorough one. A comparison is
made as if the object were where Linux puts it. Between 2^46 and 2^47 a server's own answer depends on its layout, and the test leaves those out.

**Going to another object is sometimes right**, as in `p += new - old` after `realloc`, and we do not want a false fault there. What
tells such a sum from an aimed offset is that the program has *learned* both addresses. So an object is marked when its pointer is turned into a number that could
be such a distance (`end - p` and `p % 8` cannot), and a sum may cross only between marked objects.

**What it costs.** The best of five, in µs, in three runs of each in turn. The last row also includes the cost of tracking [intra-object overflows](naming-bugs.md#an-overflow-inside-a-struct).

| | Before | At 734817e |
|---|---|---|
| cJSON, 1 KB | 15.8, 15.7, 16.0 | 16.1, 16.3, 16.1 |
| cJSON, 16 to 64 KB | 584, 577, 576 | 598, 596, 589 |
| picohttpparser, 32 KB | 20.8, 21.0, 21.0 | 43.6 (on slow cores), 21.9, 21.8 |
| Proving a large exploit in cJSON, median | 1,680, 2,029, 2,835 | 2,096, 2,786, 2,526 |

A request that moves a cursor to another block now always takes the thorough copy, at about three times the cost.

**What we got wrong.**
- We let a far pointer take small steps unchecked. But `p + (other - p)` is a small step if `p` was aimed at `other`, and that gave a false fault.
- **The first version (734817e) made correct checks fault**, as a second reader showed. It evaluated half of a check at the addresses that a server would have, and the other half at the sandbox's own, as in
  `p >= buf && (uintptr_t)p < limit`. A correct check holds at any address, but not if one object is at two addresses at once. Now an object is compared as on a server only while the program
  has not seen its address. If the program looks at the address afterwards, the replay starts again with plain sums. So we gave up on checks that are made on `uintptr_t`, which the first version had got right.
- The same reader found that `NULL - 8` was far, which broke `container_of`; that a distance worked out through a union marked nothing; and that 16 far offsets,
  checked once for each byte, used up the slots and hid a later bug. Each is fixed.
- A second round found that two comparisons could place one object at two addresses, and that a mark outlived its variable.
- That reader also wrote a generator of programs whose pointers go far and come back. 2 of 2,700 still faulted, since four constant steps of 2 GB brought a far pointer
  back to its object unnoticed. Now only a constant under 32,768 goes unchecked, and none of 5,400 programs faults.
- We removed an older workaround for variables that a large index makes look out of scope, and had to put it back. An offset can stop just short of being far, and a field's offset can then carry it over.

**What is left.** An offset can still be aimed from one marked object at another, or at null, and a sender can get objects marked if the program subtracts two of the request's
64-bit numbers. After 262,144 far pointers the replay starts again too. That can cost a second budget, and brings back the old names. A sum on `uintptr_t` keeps its object only within a function and its
local variables. A faulty check on a marked object still wraps for other offsets than on a server. A far pointer's bytes, read through a union, an atomic or `%p`, are not those of the sum:
10 idioms that the second reader wrote to show it are false faults, which they were not before. Each takes a pointer 8 GB out of its object and brings it back.

## A request that fills the heap is not fixed

A request that makes the program hold 288 MB leaves later blocks with only their start in memory. Each access to the rest costs a failed
check, so some 20 passes over a copy of the request then use up the budget, with no fault. All of these were reasoned, and none was built:

| Option | Why not |
|---|---|
| More address space | Raises the price 14 times, and ends the bound on memory |
| Do not count those accesses | They cost 100 ns each, so a liar's junk could hold a member for over a second |
| Replay again, knowing which blocks were used | The sender pins the heap twice |
| Give a block memory once it has been used enough | Works, until the sender asks for 24,000 blocks and fills the heap with their starts |

Any bound on memory leaves some such request. That request is counted as over budget, and `block_unchecked` blocks it.
