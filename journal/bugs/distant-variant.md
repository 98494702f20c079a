# A distant variant is not blocked

Ids: sandbox-41, checks-21. Partly fixed.

The expected failures are in `signatures.rs`, and in the compiler's `known_bugs.rs`.

A check learns its object from the base of the pointer arithmetic beside it. So `block[n]` has one name however large `n` is.
In `helper(block + n)`, or after arithmetic on integers, the access may see only the sum. If that lies in valid memory, there is no fault.

At first 8 of 14 ways to add an offset let variants through, because an overrun's signature did not cover a wild access at its site.
That left 3. The WebAssembly engine blocked all 14, because each of its pointers named its object. A harness now blocks those in `distant_pointers.rs` too:

| Case | Offsets missed before, of 368 | Fix |
|---|---|---|
| `helper(block + n)` | 36 | The noted step also gives the base of an address in the heap's unused slots |
| `(uintptr_t)block + n` | 36 | A sum of integers is noted as a step |
| One pointer read at two sites | 344 | Of two reads that cover each other, a detector kept the lower id. It now keeps the earlier, where a distant variant crashes |

## In a server

Only a harness notes steps, and it uses no note for an address inside a live object. We tried to lift both limits in 597303e9 and f86a2b28.

| Option | Verdict |
|---|---|
| Pass each argument's base to the callee | Not built. Correct programs keep bases outside their objects, so a named helper would block their requests |
| Note every step, and judge it at the access | Not built. The stack's objects change meanwhile, so a step that was in bounds can look like a jump |
| Spoil the pointer's top bits | Not built. Comparisons would change, and a pointer may come back |
| Note a step only if it leaves a named object, and use the note only at a named site, for the same client | Built, and taken out. It stopped eight more ways to add an offset, but [blocked correct programs](#false-blocks) |

The work found two more gaps, which are fixed. A padded stack variable's base was the start of its padding, so no jump from it was seen unless the source named the variable.
And if the detected variant was a wild access, a server saw no jump at its site, and no host blocked a short over-read there. The test is `a_far_jump_counts_only_at_a_named_site`.

**What is left.**

- A jump into a live object at a site that no signature names. Correct programs make those, and AddressSanitizer reports none.
- A jump that another function than the access's makes, unless [it is the caller](#an-element-that-is-passed-to-a-helper), or one that adds integers. A harness sees it unless it lands in a live object.
- A jump into the signature's own object, from one that it does not name.

## False blocks

We had guessed that the notes could harm only a program that breaks C's rules. Each of these cases in `variants.c` was blocked, at `-O0` and `-O2`:

| Case | Why a narrower note would not help |
|---|---|
| A relative link, added as integers | It is valid C, and makes the same step and the same access as an attack that chose that distance |
| A cursor that is moved to a copy of its block | The same |
| A limit past the block that is only compared, and equals the next block's address | A note goes by the pointer's value, and one call may be given both |

Telling the first two from an attack needs the origin of every integer, so the notes were taken out of servers.

**checks-21.** The older rule, that a jump at the named site itself is a fault, blocked working programs too. The first two of these are valid C.

| At the named site | Fix | What now gets through |
|---|---|---|
| A relative link that is added as integers, as an offset pointer does. Its holder was taken for the base, so every use of the site was blocked | A sum of integers has no base. An index that is added to the sum is still judged | In a server, an offset that the site adds as an integer, if it lands in valid memory |
| A step back from the end of a weak, common or inline array, which was also the start of a checked global | It gets a byte of padding. We first let such a base count for neither, but negative indices then got through | Nothing |
| A base such as `array - 1` that lies in a neighbour, and comes back | No jump counts that ends in the signature's object and starts in another | A variant on another object that is aimed at the signature's |

We looked for a narrower fix of the first and the last. A sum could have a base if that is the signature's own object, and a jump could be excused only from nearby.
But `linked_by_a_sum` gives the site the same base and address as the attack `long_sum`, and `jump_back_at_the_named_site` the same as `aimed_at_the_named_block`. No rule at the site can stop one of a pair and pass the other.

The tests are `a_named_site_may_follow_a_relative_link`, and the cases of `a_far_jump_counts_only_at_a_named_site`.

## Jumps that can be told from a variant

The pairs above are alike only in their base and address. The compiler knows more, and so does a test run. `jumps.c` has the cases.

| Change | Why it is sound | Gain by itself | What now gets through |
|---|---|---|---|
| A site's record has the size of the elements that it indexes. If element 1 lies whole in an object that starts after the base, that object is meant | Padding parts any two objects, so element 0 fits in none | 3 of 4 arrays that count from 1 were blocked, and none is. The fourth's base lay in padding | A hop into the next object from a cursor with less than one element left |
| If an index has the term `to - from`, and `from` is in the base's object, the base is `to` | The address is what `to` alone would give, and the runtime checks both objects | 4 of 4 such idioms were blocked, and none is | `a[end - a]` where a stored `end` has strayed, just as `*end` does |
| `cordon service record` names every site, as a build does | A build already tolerated its samples' jumps, but no recording could collect one | Any jump that the tests make is tolerated, whatever its form | Far variants at those sites |

The first two also give an overrun the right object. It was blamed on the one in which the base lay.
The size is taken both before the optimiser, which can lose the type, and after it, when a helper has been inlined. A call that indexes two arrays gets the larger size, and elements of 64 KB or more get none.
A distance is seen only within one expression, or one optimised function.

Naming every site made a Lua interpreter take 5.9 s, in one run, where a detector took 0.7 to 1.4 s. So `--no-jumps` records as before.

We tried trusting only a base that is its object's start. The test of checks-21 still failed, because a measured distance usually leads from one start to another, and every far index from a cursor would pass. So we took it out again.

We did not build these:

- Learning from a live server's history. A dormant server sees nothing, and an attacker can teach an armed one.
- Replaying each jump in another layout, where a guessed distance misses and a measured one does not. Every server would have to record its input, and wait for a replay.

## An element that is passed to a helper

`handle(&sessions[id])` is a likely form of an unchecked index, and its far variants passed. The caller now notes an argument that it has indexed out of a named object, starting from that object's first byte.
The earlier notes went by a pointer's value. This one counts only for the same parameter of the same callee, until the call ends, so the access is judged as if the helper were inlined.
The three correct programs under [False blocks](#false-blocks) still pass, and so do the cases named `twin`. But `helper(named + distance)` is now a jump at the named site, even if the program means it.

It stops four kinds of variant in `jumps.c` that passed. It does not follow a call through a pointer, a parameter after the fourth, a second helper, or a pointer that is stored or returned. Nor does it help a signature for a wild access, which names no object.

Each such argument costs one test of the shadow. In Lua, the new calls had no sample in a profile with 32 signatures, and 0.5% of a detector's.

With all four changes, 109 csmith programs had no fault and the same output, both fully armed and with every site named. Those are seeds 3001 to 3120, less 11 that did not end well within a second when plain.

## The limit

A server blocks no jump that C allows, if `cordon cc` laid out its globals. It still blocks pointer arithmetic that leaves its object at a named site, as in `a[distance]`, even where the program means it.
A harness also blocks a sum of integers there that leads to memory of which it has no record, such as a mapped file.

No design can pass all of those and stop the variants. Take a server that gives clients `b - a` as a handle, and later stores to `a[handle]` unchecked. The client that was given the handle and an attacker
who guessed it send the same bytes to the same state, so they get the same answer. Even with no handle, the distance may have been worked out while the server was dormant, which leaves no trace.

We built each side once more, and took both out again:

| Attempt | Gain | What it broke |
|---|---|---|
| A jump counts only if it starts in the signature's own object (checks-21) | The correct jump of its test was not blocked | `far_jump` passed, and with it a far index on any other object. A correct jump from the named object would still be blocked |
| A jump into the signature's object counts too (sandbox-41) | `aimed_at_the_named_block` was stopped | The correct `jump_back_at_the_named_site` was blocked |

So one of the two must give way. We kept the block, because passing turns every signed index into a write to any live object, and because such a request really makes the out-of-bounds access that the signature names.
Like any other real fault, it is tolerated once `benign/` has an example, which the replay's `building.rs` tests. The cases named `far_jump` hold the other side of the bound.
