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

## No answer rests on a guess

Two answers still did. `check` allowed a request behind a revoked read if no guess led to a confirmed bug, and blocked an overrun if no guess avoided it. Both are now `unchecked`, unless all 256 values of one byte settle it.

| Option | Result |
|---|---|
| Run each branch on unknown bits both ways | Reasoned. It settles the tests' `== 0x1234`, but not a table, a call or a long scan, so the same choice remains |
| Sign no overrun that follows a use | Built, and worse. A real exploit that printed a tolerated word was called no exploit, so its service had no signature, and `check` allowed it unseen |
| **Sign it, and block only where it is certain** | Chosen. The signature names a fault that the program really had, and blocks nothing on a guess |

A revocation now lifts the block to `unchecked`, and not to `allow`, if the request uses several such bytes and the service has another signature. `block_unchecked` does not undo that. Of 40 variants of each of the 18 sample bugs,
that is all of `blank-text`, `short-chunk` and `cut-value`, 24 of `trailing-space`, 15 of `short-body`, 5 of `long-name`, and none of the other twelve's.
The old search also stopped at a system call, and took a replay that ran out of budget for a clean one. An atomic update's overrun was doubted for its own read, which nothing had shown until a doubt cost the block.

An upgrade also said that a signed crash looked fixed, if the new build could not prove it. It now stops there.

## The limits

- **A mixture of bytes.** Take `if (f(bytes)) return; overrun();`, where `f` is any circuit. If nothing satisfies `f`, the request is an exploit on every server. If the server's bytes do, it is harmless. To tell these apart is to solve satisfiability within the deadline.
  So both may be signed, and neither is blocked. The exception is a service whose start-up or benign requests use several such bytes, of which `build` warns. Its legitimate requests are `unchecked` too, so that answer would protect nothing.
  There an overrun is blocked if it occurs with the copy's own bytes and every value that is tried, and a crash still needs a proof. `unknowns.rs` holds both sides.
- **A file that start-up misses.** Take two fleets with the same folder, evidence and agents, whose programs run where only one has the file. The fault is true in one and false in the other, and every design answers both alike.
  To refuse the build or the signature leaves unprotected each program that looks for an optional file, [as Redis and OpenSSL do](../bugs/unlisted-was-required.md). So only the owner can decide.
  The bound is that such a fault is signed only if the owner named the path in `unlisted`, or took that key out of the template and was warned of the path, and no benign request has the fault. `files.rs` holds that.
- **The server's age.** One request is harmless on a young server and an exploit on an old one, and the guard gets the same call from both. Only `unchecked` is never wrong. `clock.rs` holds that.

## Stored builds

A build holds its own runtime, and that of commit 621219d5 calls every read a use. Under these rules, a fleet that it had stored stopped blocking 3 of its 12 signatures, failed its audit, and left one of `namecache`'s three benign requests unchecked.
So a runtime now says that it follows unknown bytes, in a bit that was always zero, and the evidence of a build that does not is judged by guesses, as it was. [`check` needs a proof](../bugs/exploit-behind-one-value.md#stored-builds). A new `build` format would have told them apart too, but hosts of that commit would refuse it.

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
