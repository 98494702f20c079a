# A confirmed use after free could show the attacker the freed block

Ids: contain-2, contain-4. Fixed.

**How it showed.** One client stored a note, which was then freed. Another asked for it, on a server that had the bug's signature, and got the note.

**Cause.** If there is no read to go back to, [containment](../decisions/containment.md) lets the program use a freed block, and cuts the client's connection so that the reply goes nowhere.
A datagram has no connection to cut. And a thread that did not read the request, or a later turn of an event loop, does not know its client.

**Fix (contain-4).** Until its handler ends, what the thread sends to a dropped datagram's sender with `send`, `sendto` or `sendmsg` is discarded.

**A fix that failed (contain-2).** After a worker thread had read a freed block, we cut the next connection that it wrote to. That could be an innocent client's, and it missed a reply that another thread or a later turn sent, and bytes that the program stored. It is deleted.

**Fix (contain-2).** A stopped read that could pass the bytes on does not go ahead, so no reply needs to be traced. Containment takes its later steps, of which the last ends the worker. We built only the last two options, so the other objections are reasoning.

| Option | Against |
|---|---|
| End the worker when the client is unknown | Timers and clean-up often use freed blocks, and each such attack would drop every client |
| Drop any reply that contains the bytes that were read | It misses encoded ones, and an attacker could choose bytes that every reply has |
| Wipe a named allocation's blocks as they are freed | It costs every request, misses older blocks, and breaks tolerated reads. Redis aborts on a reference count of zero |
| Zero whatever a stopped read touches | The same abort. A wiped pointer crashes, and a wiped password equals an empty one |
| Wipe only for a read that could pass the bytes on | [The program acted on the zeros](running-on-zeros.md) |
| **Refuse only such a read** | It can end the worker. The program's decisions still depend on the old bytes |

The pass marks the reads that only *steer*: pointers, indices, values that are only compared or stored back in place, and `strcmp`, `memcmp` and `strlen`. That is a flag in the site's record, and adds no instruction.
A call whose arguments are all fields of that block, and whose result only steers, counts as a comparison.
A read that finds only zeros goes ahead too, since a comparison would show as much. Any other is refused, and so is `realloc` of a freed block.
A block that was freed with the named one, and that it points to, takes on its origin. Otherwise no signature would cover the reads of that block.

**The bound.** An attacker whose connection is not cut can learn what the program's branches reveal, a text's length, and an address if the program prints it. To hide those, the program would have to run on invented counts and pointers, or not at all.
Such a call could also store its number, or send it on a connection that the block names.
Code that was built without `cordon cc` reads the old bytes, since no read of its is stopped.

The tests are in `crates/native/compiler/tests/containment/leaking.rs`.
