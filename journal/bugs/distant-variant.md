# A distant variant is not blocked

Ids: sandbox-41. Partly fixed.

The expected failure is in `signatures.rs`.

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

At first only a harness noted steps, and it used no note for an address inside a live object, since the note might be stale. `strays.c` now does that job for both.

| Option | Verdict |
|---|---|
| Pass each argument's base to the callee | Not built. Correct programs keep bases outside their objects, so a named helper would block their requests |
| Note every step, and judge it at the access | Not built. The stack's objects change meanwhile, so a step that was in bounds can look like a jump |
| Spoil the pointer's top bits | Not built. Comparisons would change, and a pointer may come back |
| **Note a step only if it leaves a named object, and use the note only at a named site** | Built. The object's surroundings are marked, so most steps need only a look at the shadow. A constant offset is followed only once the thread has a note |

An attacker could aim a stray pointer at another client's object, whose next request would then match the note. So a note holds only for its own connection or datagram.
In a thread that does not know its client, it holds only during the call that is given the pointer. A correct step to the same address removes it, and so does a new object there.

The work found two more gaps, which are fixed. A padded stack variable's base was the start of its padding, so no jump from it was seen unless the source named the variable.
And if the detected variant was a wild access, a server saw no jump at its site, and no host blocked a short over-read there. The tests are `a_far_jump_counts_only_at_a_named_site` and `straying.rs`.

**The risk.** A legitimate request is blocked if it makes a pointer outside the named object, which C forbids, and then gives the named site exactly that address for an older object.

**What is left.**

- A jump into a live object at a site that no signature names. Correct programs make those, as `rebase` in the same test does, and AddressSanitizer reports none.
- A step from another object than the named one. A wild access names no object.
- A stray pointer that another thread or client uses, or that is stored by a thread that does not know its client.
- A note that one of the thread's later notes has replaced. There are 128 places.
