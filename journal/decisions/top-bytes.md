# The top bytes of a pointer

A pointer's top two bytes are zeros on a server, but in the sandbox they hold part of its slot. The thorough copy now knows exactly which bytes of memory those are.
If a request loads one, it is replayed again with zeros in their place, and only a fault that both replays have can be signed or blocked.

## The problem

A correct program that requires those bytes to be zero had a fault in the sandbox, and so could get a false signature ([sandbox-23](../bugs/unnoticed-differences.md)).
A table of the latest 2,048 stored pointers caught only a plain test of a field, and it stopped real exploits too ([sandbox-22](../bugs/pointer-watch-stops-too-much.md)).

## The options

| Rule | Why not |
|---|---|
| End the replay at any load of such a byte | It would stop a scan that runs over a pointer on its way out of a struct, which is a real over-read, and any program that hashes or swaps pointers a byte at a time |
| Take any word that looks like an address for one | A client could avoid the check by sending the bytes of a live address. Every host has the same addresses |
| Always give such a load zeros | A program that rebuilds a pointer from its bytes would lose it, which is a new false fault |

## How it works

- Each byte of memory has a mark, much as in MemorySanitizer. Storing a pointer sets two, and so does storing a 64-bit number or a `double` that equals an address. A copy carries them, and any other write clears them. The C library is treated like the program.
- A loaded integer keeps its marks through casts and local variables, so a pointer survives a loop that copies or swaps bytes.
- If start-up loads a marked byte, it too is run again, and the second replay begins from that snapshot. That start-up [must finish](../bugs/top-bytes-still-counted.md), or `build` refuses the service.
- The guard's [probes and taint run](../bugs/probes-read-top-bytes.md) are repeated in the same way.
- If the replays differ in their faults, or the second does not finish, the request is also over budget.

We first marked any word whose upper half matched an object's. Some of nginx's flags do, and its second start-up then refused its own configuration. A number must now point near its object.

## Cost

The quick copy does nothing new. The thorough copy repeats every store, copy and fill for the marks, so it can touch twice the memory, and its snapshot is twice as large. It takes no more steps for that.
A request that loads a marked byte is replayed twice, and if start-up does, every request is.
A taint run cannot tell whether a `double`, or a computed 64-bit number, is an address if its middle bits are unknown. So a request that stores such a value in memory, after a tolerated read of several bytes, is unchecked.

On a busy machine, 1,300 inputs took 8.7 s to replay in the Redis example, where they had taken 5.7 s. Its module grew from 26 to 28 MB, and nginx's from 18 to 21 MB.
nginx's start-up loads a marked byte, so it has a second snapshot, and every thorough replay of it is made twice. With 300 sites, each thorough snapshot takes 72 MB, and the quick one 40 MB.
In both, each of 1,300 inputs had the same verdict as before, and 300 of those were exploits. [Some exploits are now unchecked](../bugs/pointer-watch-stops-too-much.md).

OpenSSL's start-up loads a marked byte too. On a busy machine, a debug build of the guard took about 330 ms to block one of its exploits, where a release build of the earlier code took about 110 ms.
Its full independent trial **failed** on a heavily overloaded machine: 81 of the first 3,334 variants passed a proxy that fails open, each for want of an answer in time. The trial was stopped there.
With less load, a shorter trial passed: none of 1,500 variants reached a bug, and none of 5,000 legitimate inputs was blocked. nginx passed its full independent trial.
