# Room after an array on the stack

An array that a signature names, or any array on a detector, moves to a part of the stack that has 32 KB of room after it. If its overrun cannot be rewound, the array
grows into that room for the rest of the call, and the client is dropped if it is known. That ended the deaths of three real servers, with no hook.

## The problem

[Containment](containment.md) enlarges a heap block by running again from its allocation. A stack array had no such step, so its overrun ended the worker whenever the log had closed.
Three of the stack bugs in `examples/` were like that.

| Bug | Why there is nothing to rewind to | Workers ended before, with one attack at a time | After, in 500 attacks |
|---|---|---|---|
| gearmand, `long-option` | The thread takes requests from a queue, and reads no socket | 22 of 22 | 0 |
| nginx, `long-upload-name` | A file has just been renamed | 15 of 15 | 0 |
| OpenSSL, `long-name` | The log had closed since the read. We did not find at which call | 17 in the whole trial | 0 |

## The options

Only the last was built.

| Option | Why not |
|---|---|
| A hook in each server | Containment must not need one |
| Skip the access, or return from the function | The program goes on with false lengths. Skipping crashed Redis on four bugs of five |
| Move the array to the heap | Exceptions, `longjmp` and the undo log all rely on its being in its frame |
| Make every array one of variable length | It would lose its exact checks and its scope |
| **A rare branch to an `alloca`, added after all other instrumentation** | A checked function tests a mask for each array, and keeps its address in a register. We did not measure that cost |

The array keeps its bounds until a fault is stopped, so it is detected and named as before. It grows only if the room holds the whole access, and the room is zeroed first.

## What went wrong

- Rooms for every call would take a sixteenth of a detector's stack from a deep recursion. An unnamed array now moves once in a recursion.
- A coroutine's stack may be an array on the thread's own, so depth alone does not say that there is space. A thread that has called `swapcontext` gets no rooms.
- At `-O0` the spilled addresses took a frame from 1,240 to about 1,300 bytes, against AddressSanitizer's 1,272, and the test of deep recursion failed. Unoptimised functions get no rooms.

## What is left

Globals and short overruns have since got [their padding](../bugs/stopped-attack-ends-worker.md). Beyond that, with nothing to rewind to, the worker still ends for an overrun of over 32 KB, an access before the array, a struct or a global, an array in unoptimised code,
one in a call that began before arming, one below the top eighth of the stack, or one [beyond the third call of a recursion](../bugs/rooms-exhaust-a-deep-stack.md). A thread that reads no socket has no client to drop, so that request is served with the larger array.
