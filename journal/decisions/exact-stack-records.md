# Exact records of stack variables

A thread's list of stack variables is kept exact through exceptions, jumps and `swapcontext`. It replaces a scheme that put the whole list in doubt at each of them. Variables with separate scopes share a place, and say in the frame itself which of them has it.

## The problem

A record that outlives its frame blocks a legitimate request, and one that goes early lets a confirmed exploit pass. Doubt had both faults: [four bugs](../bugs/frames-that-end-without-returning.md) came from it, and a client could cause the doubt.

## The options

Only those in bold were built, so the others have no numbers.

| Event | Option | Why not |
|---|---|---|
| Exception | Wrap `__cxa_begin_catch` too | A static libstdc++ bypasses it, and destructors run before it |
| | Seal each record with its frame's return address | A later frame's large array can leave the seal intact |
| | A clean-up pad in each function | C functions have none, and exceptions and cancellations cross them |
| | Ask the unwinder for the frame's address | A C program need not link an unwinder, and a static one aborts on a shared one's context |
| | **A personality routine for each function, with the keys of its layouts** | |
| `longjmp` | **Read the target's stack pointer from the buffer** | It depends on how glibc disguises that pointer, which a test covers |
| `swapcontext` | Keep the records in the wrapper's frame | A program may resume a context twice, or copy its stack away before the call |
| | **Keep them in a table, by the context's address** | |
| Separate scopes | A record for each scope | A rewind into an earlier scope, or arming in mid-call, would leave the wrong record |
| | **A word in the frame that names the place's occupant** | |

## What we guessed wrong

We expected [tail calls](../bugs/tail-calls-became-recursion.md) to need only the handling that `musttail` had. Containment took such a jump for the end of a handler.
