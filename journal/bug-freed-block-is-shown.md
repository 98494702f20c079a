# A confirmed use after free could show the attacker the freed block

Ids: contain-2. Open. Ids: contain-4. Fixed.

**How it showed.** One client stored a note, which was then freed. Another asked for it, on a server that had the bug's signature, and got the note.

**Cause.** If there is no read to go back to, [containment](containment.md) lets the program use a freed block, and cuts the client's connection so that the reply goes nowhere.
A datagram has no connection to cut. And a thread that did not read the request, or a later turn of an event loop, does not know its client.

**Fix (contain-4).** Until its handler ends, what the thread sends to a dropped datagram's sender with `send`, `sendto` or `sendmsg` is discarded.

**Fix (part of contain-2).** A thread that has never read from a client works for others, and names its client by replying. After it reads a freed block, the first connection that it writes to is cut before any byte is sent.
That lapses when the thread waits on a condition or in an event loop, and it spares a connection that is newer than the fault.
The cost is at most one innocent client for each faulty job: if the job broadcasts, or if it sends nothing and the next job starts without such a wait.

**Still open (contain-2).** The reply still goes out if a later turn of an event loop serves the request, if the thread hands the reply to another, waits first, writes to another client first or uses `dprintf`, if another thread answers a datagram, if a datagram is answered by `sendmmsg`, `write` or a library, or if the program stores what it read and the attacker asks for that later.
We built none of these options, so the objections are reasoning.

| Option | Against |
|---|---|
| End the worker when the client is unknown | Timers and clean-up often use freed blocks, and each such attack would drop every client |
| Drop the next client that an event loop writes to | It is often innocent, as after a timer |
| Let a new thread inherit its maker's client | A pool's threads are older than their jobs |
| Drop any reply that contains the bytes that were read | It misses encoded ones, and an attacker could choose bytes that every reply has |
| Wipe the bytes that are read | A wiped password equals an empty one, and a wiped pointer crashes |

The tests are in `crates/native/compiler/tests/containment/leaking.rs`.
