# Bytes outside an object

A replay finds other bytes beside an object than a server would. `check` tried one value in all of them, 256 times. So it allowed an exploit that needed a mixture, and a fault that only a mixture avoids was signed.
Six expected failures showed it ([sandbox-7](../bugs/exploit-behind-one-value.md), [sandbox-25](../bugs/byte-that-changes.md), [agent-37](../bugs/guesses-that-are-signed.md)). Each earlier fix had added guesses, and left a smaller case open.

| Option | Result |
|---|---|
| More guesses, such as each byte by itself | Reasoned. It would pass the six tests at 256 more replays for each byte, and still miss `== 0x1234` |
| Leave every request unchecked that reads two such bytes | Reasoned. It is sound, but takes in a `strlen` that scans by words, and `namecache` with two odd keys |
| Hash all that the program compares | [Tried before](../runs/native-harnesses.md#bytes-outside-an-object). Equal hashes prove nothing |
| LLVM's MemorySanitizer | Reasoned. It ignores carries, so it would call `((byte ^ 0x21) - 1) >> 8` known |
| Follow the bits in the checked copy of each function | Built. Its frames are larger, so a correct recursion in `recursion.rs` overflowed the stack |
| The same, only for a harness whose benign requests need it | Built. Such a harness has the same false fault, and any other cannot report a bug behind a harmless read |
| **Follow them in a third copy, which runs only when a first replay leaves a doubt** | Chosen |

`pass/unknowns.cpp` gives each integer a mask of its unknown bits, and `checks/unknowns.c` keeps the masks of up to 64 bytes of memory. Whatever they have no rule for counts as a use, so a gap costs an `unchecked`.
A read that no check sees, such as one inside an unchecked call of the C library, is not followed. [The manual](../../docs/signatures.md#faulting-reads) has the rules that rest on this.

**A crash needs a proof, and an overrun does not.** A division by zero or a wild pointer is what a correct program does for want of a byte, and any guess spoils a pointer, so guesses say nothing of it.
To ask the same of an overrun would leave a service with no protection, if each of its requests uses two tolerated bytes.

## The limits

- **A mixture of bytes.** Take `if (f(bytes)) return; overrun();`, where `f` is any circuit. If nothing satisfies `f`, the request is an exploit on every server, and must be signed. If the server's bytes do, it is harmless, and must not be.
  To tell these apart is to solve satisfiability within the deadline. We sign it only if it faults with the copy's own bytes and every value that is tried. `unknowns.rs` holds that.
- **A revoked read.** Take `if (f(bytes)) overrun();`. A revocation must leave the harmless one allowed, so the same argument applies, and `unchecked` is no way out. `reads.rs` holds that any one value in all the bytes is found.
- **A file that start-up misses.** One folder describes two fleets, of which only one has the file. The same fault is true in one and false in the other, and [the build may not be refused](../bugs/unlisted-was-required.md). `files.rs` holds that every such path is named.
- **The server's age.** One request is harmless on a young server and an exploit on an old one, and the guard gets the same call from both. Only `unchecked` is never wrong. `clock.rs` holds that.

## Stored builds

A build holds its own runtime, and that of commit 621219d5 calls every read a use. Under these rules, a fleet that it had stored stopped blocking 3 of its 12 signatures, failed its audit, and left one of `namecache`'s three benign requests unchecked.
So a runtime now says that it follows unknown bytes, in a bit that was always zero, and a build that does not is judged by guesses, as it was. The same fleet then gave all its earlier answers. A new `build` format would have told them apart too, but hosts of that commit would refuse it.

## What it gained and cost

These are debug builds on eight overloaded cores. The trials used the fresh seed 9001, and ran once. The changes were not measured apart, and include leaving the undo log out of a harness.

| | Before | After |
|---|---|---|
| `check`, requests a second of processor time in three runs of 1,500: `namecache`, legitimate | 1,200 to 1,600 | 5,800 to 9,400 |
| `namecache`, blocked | 6,500 to 7,100 | 3,000 to 5,400 |
| `mailgate` and `jsonstore`, either | 2,900 to 10,700 | 2,800 to 10,700 |
| Processor time to compile libyaml's scanner, and `mxml-file.c` | 11.5 s, 3.7 s | 16.5 s, 6.5 s |
| Variants not blocked, of 6,912 in the blind sets: together, and alone | 5, 31 | 5, 31 |
| Legitimate requests with no plain `allow`, of 1,200 for `hidden` and `identity` under `--defaults` | 0 | 8, and 0 after a fix |

Those two services have tolerated reads. The 8 made a copy of no bytes, which was taken for a read outside an object. Compiling the third copy without optimisation won the build time back, but start-up runs that copy, so we did not keep it.
