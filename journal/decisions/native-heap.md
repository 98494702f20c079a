# The heap of a protected server

Every block has a tag with its exact size and origin, even while the server is dormant. An origin that a use after free names
gets addresses that are not used again for 16 GB, so freeing more blocks cannot flush them. A pool's block is replaced by a heap block.

## The problem

A signature must cover blocks that are older than it. The prototypes kept each block's size but not its origin, and three
attacks on older objects all passed. A Redis script also flushed their quarantine within 3 s.

## Tags

Each size class has its own range of addresses, so an address leads to its slot by a multiplication. A tag takes 4 bytes, or
8 in a slot over 1 KB.

| Where the tag is | For | Against |
|---|---|---|
| In the slot's last bytes, as in the prototypes | No further cache miss | A harmless write of one byte too many corrupts it |
| **In an array below the slots** | No stray write reaches a tag or a free list | Redis's `malloc_usable_size` took 4% of its profile, against 1% with glibc |

With a million keys, Redis takes 119 MB, against 120 MB with glibc. Idle pages go back to the kernel each time that 8 MB more has
been freed than allocated. The heap and the shadow reserve about 60 TB of addresses, so `ulimit -v` must be unlimited. Pages become writable only
as they are used, because Redis's crash handler writes to every writable mapping.

A watched block is padded as AddressSanitizer would pad it, with 16 bytes to 2 KB. At first it had 16 bytes and an eighth of its
size, of which only 16 were marked before it. A bug that was planted blind, 32 bytes before a block of 256, then went undetected.

## Origins

A return address would name `zmalloc` for the whole of Redis. Instead, a caller puts its call's number in a thread-local word,
and a wrapper passes on the number that it was given. A wrapper is a function that returns a block whose size comes from its own
parameters, and that does not fill the block in. One that fills it in, such as `sdsnewlen`, is the origin of all its blocks.

## Flushing the quarantine

A named origin's blocks are handed out in order of address. When all in a chunk of 32 KB have left quarantine, the chunk's memory
and tags go back to the kernel, and its shadow becomes a view of one shared run of marks. The test frees 48 to 600 MB after the
victim, and still gets the fault, in a process of under 32 MB. With a quarantine alone, it failed.

It is not absolute:

- The addresses come round after 16 GB of one size. For blocks of 3 MB that is 4,096 allocations.
- A long-lived block keeps its chunk. Once those take 6 to 10 MB, new blocks get a quarantine of 4 MB and a sweep instead. Keeping some 200
  well-spaced blocks alive does that, and so does an origin that holds much of the server's data.
- Of blocks that are older than the signature, only 2 MB are given up for good.
- Blocks from other origins that reach the named site have only the quarantine.

Each page is used once, so each costs a page fault. On nginx, the signature for `keep-alive-header` went from 0.63 of a plain build's
speed to 0.56, in runs between which other things changed too.

## Pools

| Option | Verdict |
|---|---|
| Record the block's bounds where it is | A pointer just past one block is also the next block's start. nginx also grows arrays in place, which would be a false fault |
| Ask the pool for more, and mark the rest | It changes when a fixed arena runs out, and confuses a pool with size classes |
| **Give the caller a heap block with the same contents** | The pool behaves as before. It is wrong for a pool in shared memory, or one that finds a block's header by its address |

The stand-in is freed when the pool's own memory is freed, or handed out again. A listed function that only passes its request on to
`malloc` keeps its block.
