# A confirmed use after free could show the attacker the freed block

Ids: contain-2. Open. Ids: contain-4. Fixed.

**How it showed.** One client stored a note, which was then freed. Another asked for it, on a server that had the bug's signature, and got the note.

**Cause.** If there is no read to go back to, [containment](containment.md) lets the program use a freed block, and cuts the client's connection so that the reply goes nowhere.
A datagram has no connection to cut. And a thread that did not read the request, or a later turn of an event loop, does not know its client.

**Fix (contain-4).** Until its handler ends, what the thread sends to a dropped datagram's sender with `send`, `sendto` or `sendmsg` is discarded.

**Still open (contain-2).** The reply still goes out if the client is unknown, if a datagram is answered by `sendmmsg`, `write` or a library, or if the program stores what it read and the attacker asks for that later.
We built none of these options, so the objections are reasoning.

| Option | Against |
|---|---|
| End the worker when the client is unknown | Timers and clean-up often use freed blocks, and each such attack would drop every client |
| Drop the next client that the thread writes to | It is often innocent, as in a broadcast |
| Wipe the bytes that are read | A wiped password equals an empty one, and a wiped pointer crashes |

The tests are in `crates/native/compiler/tests/containment/leaking.rs`.
