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

A noted step is not used if the address is inside a live object, since it may be stale. Passing each argument's base to the callee would be exact,
but correct programs keep bases outside their objects, so a named site could then block a legitimate request. A server notes no steps.
