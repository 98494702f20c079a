# A confirmed use after free could show the attacker the freed block

Ids: contain-2, contain-4. Fixed.

**How it showed.** One client stored a note, which was then freed. Another asked for it, on a server that had the bug's signature, and got the note.

**Cause.** If there is no read to go back to, [containment](containment.md) lets the program use a freed block, and cuts the client's connection so that the reply goes nowhere.
A datagram has no connection to cut. And a thread that did not read the request, or a later turn of an event loop, does not know its client.

**Fix (contain-4).** Until its handler ends, what the thread sends to a dropped datagram's sender with `send`, `sendto` or `sendmsg` is discarded.

**A fix that failed (contain-2).** After a worker thread had read a freed block, we cut the next connection that it wrote to. That could be an innocent client's, and it missed a reply that another thread or a later turn sent, and bytes that the program stored. It is deleted.

**Fix (contain-2).** The bytes are wiped before a stopped read gets them, so no reply needs to be traced. We built only the last option, so the objections are reasoning.

| Option | Against |
|---|---|
| End the worker when the client is unknown | Timers and clean-up often use freed blocks, and each such attack would drop every client |
| Drop any reply that contains the bytes that were read | It misses encoded ones, and an attacker could choose bytes that every reply has |
| Wipe a named allocation's blocks as they are freed | It costs every request, misses older blocks, and breaks tolerated reads. Redis aborts on a reference count of zero |
| Zero whatever a stopped read touches | The same abort. A wiped pointer crashes, and a wiped password equals an empty one |
| **Wipe only for a read that could pass the bytes on** | The program's decisions still depend on the old bytes |

The pass marks the reads that only *steer*: pointers, indices, values that are only compared or stored back in place, and `strcmp`, `memcmp` and `strlen`. That is a flag in the site's record, and adds no instruction.
A divisor counts too, as does a number from which the same function works out a copy's length. Wiping those killed the worker, by a division by zero or a length of minus one.
For any other, text becomes random letters of the same length, and the rest becomes zeros, except for words that are mapped addresses. `realloc` of a freed block is wiped too.
A block that was freed with the named one, and that it points to, takes on its origin. Otherwise no signature would cover the reads of that block.

**The bound.** An attacker whose connection is not cut can learn what the program's branches reveal, a text's length, such a number, and an address if the program prints it. To hide those, the program would have to run on invented counts and pointers, or not at all.
Code that was built without `cordon cc` reads the old bytes, since no read of its is stopped.

The tests are in `crates/native/compiler/tests/containment/leaking.rs`.
