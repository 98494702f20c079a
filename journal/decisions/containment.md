# Containing a fault inside the server

Once a fault is stopped, the server is rewound to the read that began the request, and that read fails. A rewind never crosses anything that the outside
could have seen. Where that leaves nothing to go back to, there are five narrower means, and then the worker ends. A hook is optional. With their recipes,
nginx and Redis lost none of their other clients' requests on the ten planted bugs. Without its hook, an attacker who adapts [can still end Redis](#redis-without-its-hook).

[A later decision](when-work-commits.md) says when work is committed, and has made failing a reply a last resort.

## The problem

A check stops the bad access, and leaves the thread in the middle of a request. Two prototypes tried what to do next, with 100 attacks a second for 5 s
beside 25,000 legitimate requests.

| Prototype's means | Requests lost, by bug | What went wrong |
|---|---|---|
| End the process | 9,528 to 16,398 | |
| Skip the access | 0 to 12,834 | The program goes on with false lengths. Redis crashed on four bugs of five |
| Unwind to the event loop | 0 to 12,818 | A depth counter in nginx ran out, up to 1,000 descriptors leaked, and one fault under a mutex hung every thread |
| Unwind, call a hook, and let freed blocks be used | 0 | The first hooks failed on seven bugs of ten. Nothing was undone |
| Undo a log of stores, and fail the last read | 0 | It contained 3 of 16 new bugs, and 8 after two fixes. It cost 6 to 15% on top of the checks |

The rewinding prototype was also unsafe in four ways.

| It did | Harm | Now |
|---|---|---|
| Rewound a second time, across a reply | That can undo acknowledged work. It crossed one in 342 attacks on one bug | A thread has one checkpoint. It crosses a reply only to produce the same reply again |
| Delayed unlocks, closes and `epoll_ctl` until the commit | Disarming deadlocked memcached, and calls reported a success that they had not had | Only the reuse of freed memory is delayed. Disarming just makes checkpoints useless |
| Parked a thread that it could not rewind | A bank lost 45 of 16,000 coins | The process ends |
| Let the log grow to 1 GB | `KEYS *` took Redis from 129 to 618 MB | 16 MB of log, 16 MB of delayed frees and 65,536 actions for each thread |

## What we built

Checked code logs its stores. The log closes before anything that cannot be undone: a write to a file or another client, a signal, an atomic operation that
another thread could act on, or a call into code that keeps no log. `pass/undo_effects.cpp` lists the library calls that are modelled instead. A line
on standard output or error does not close it. The first of these that is possible is taken.

1. **Fail the read or the reply** of the client whose handler is running, and drop that connection or datagram. Or go back to the start of the hook.
2. **Let a quarantined block be used,** unless [that could show it](../bugs/freed-block-is-shown.md). It has its old bytes and no other owner. The client is dropped, if it is known.
3. **Enlarge the overrun block**, if it was allocated since the log last closed, and run again from there.
4. **Let the hook recover with nothing undone**, if it agrees and no lock has been taken or released.
5. **Fail the last read although its handler has returned.** That client may be innocent, but the last step would lose it too.
6. **Fail the latest allocation**, so that the program gives up the request by its own error path.
7. **End the process** with status 86, and report it.

The hook is a call in the program's source, `cordon_attempt(work, recover, argument)`. Unlike the prototype's, it normally finds memory as it was before
`work`, so Redis's outer hook is one call of `freeClientAsync`. Step 4 is the prototype's design, which Redis accepts only for commands that read.

The stack is saved a frame at a time, just before each runs again. That same step notices a return into dormant or foreign code, and the end of an event
handler. The prototype copied the whole stack, which would also have reverted other threads' writes to the variables of `main`.

## What each change gained

The "16 bugs" are the rewinding prototype's: eight in a chat server, four in a threaded bank and four in memcached, with everything armed and the same load.
**They are not blind here**, since we had read them, and fixed what failed.

| Change | Before | After |
|---|---|---|
| Unlock at once, and at a rewind check that no other thread has had the lock | | Safe, but under contention the bank died at its 326th attack, and memcached at its 281st |
| For 60 s after a fault, wait up to 50 ms for the commit of a thread that has released the lock | Those two deaths | None in 500 attacks each |
| The same for 60 s after arming | memcached's `delete` died at the first attack | None in 500 |
| End a handler's claim on its client at any read from another | 64 innocent requests were dropped in the chat server, whose handlers are inlined into its loop | 0 |
| Enlarge the block, where the prototype failed its allocation | The prototype ended the process on five bugs whose blocks are allocated after a write, a signal to a thread, a close or a timer | All five contained. They pass `malloc`'s result straight to `strcpy`, so failing it cannot work |
| Fail the latest allocation as the last chance | nginx died 17 times on a pipelined overrun of the stack, and once without pipelining | 0 |
| Model `getpeername` and `getsockname` | Redis without its hook died 13 times on three bugs, some of whose sessions ask for the client's address | 0 |
| Run the read again on a prefix of its bytes | A server that ignores what `send` returns died whenever a harmless request came first in the same packet | Contained, if the earlier replies are at most 4 KB and come out the same |

That makes 15 of the 16. In the other, one client stores the input and others trip it, so those others are dropped: 5,000 requests of 25,000.

## The examples

`examples/run contain SERVER WORK` earns the signatures on a lab fleet, and attacks a server that is not a detector. Each cell is five bugs, each with
500 attacks beside 25,000 requests whose replies are checked. Redis's clients keep counters, which would show a write that was undone. No reply was wrong in any run.

| Attack | nginx, no hook | Redis, hook | Redis, no hook |
|---|---|---|---|
| As generated | 0 deaths, 0 lost | 0, 0 | 0, 0 |
| After a pipelined request | 0, 0 | | |
| After `BLPOP` | | 0, 0 | On four bugs: 18 to 48 deaths, 7,421 to 22,604 lost |
| After a script that writes to the log | | 0, 0 | On four bugs: 14 to 63 deaths, 7,136 to 23,345 lost |

The last column predates the re-run on a prefix. Between 376 and 500 of a bug's attacks were stopped. The trial has no second opinion on whether the rest trip the bug at all.

nginx with TLS and four workers, with everything armed, took 600 attacks in turn, half of them pipelined. No worker died, no descriptor leaked, and 20 other connections got every reply.

With everything armed, Redis passed 2,826 of its own tests, the slow ones left out, and failed five. One looks for a function's name in a backtrace, which a checked
copy lacks. The other four seem to be written for a later Redis: two restore its payloads, and two set a value that this one refuses. We did not run them on a plain build.

## Redis without its hook

After `BLPOP` or a script that logs, all but one of the 26 logged deaths came from one bug: `GETRANGE` copying past a string. The other bugs' sessions happen to contain it too.
Each row is one run of `examples/run contain redis WORK --no-hook --seconds 2`, with a debug build on a busy machine. It counts the 2,000 attacks that follow an evasion, beside 100,000 requests. No reply was wrong.

| Change | Deaths | Lost | Faults with no signature that went ahead |
|---|---|---|---|
| None | 28 | 11,144 | 13,788 |
| A stopped `memcpy` gets zeros past its source. [Freed blocks are wiped](../bugs/freed-block-is-shown.md) | We ended it at 5.9 GB | | |
| Such a copy enlarges no block, and one run adds at most 32 MB | 7 | 3,229 | 9 |
| The next copy gets zeros too, if it starts where that one ended | 0 | 0 | 0 |

That last row was tuned on seed 1. With `--seed 2` and 5 s, 5,000 such attacks caused 2 deaths, which lost 1,135 of 250,000 requests, and 6 reads at a place with no signature went ahead.
Both deaths were under `deleted-consumer`. In a debugger the same attacks ended on a read of a freed block that was no longer intact, which fits its having left the 2 MB quarantine.

The growth was an older bug that the deaths had hidden: each fault of a long turn made every block of its site four times larger.
The third row was worse than it looks. Redis copies a long reply in pieces, and the second piece, at a place with no signature, began inside other objects and read them.
That is the risk of letting any request run on with a false length.

**The zeros and the wiping are deleted**, because [a server could act on them](../bugs/running-on-zeros.md). So without its hook, Redis again ends on such a `GETRANGE`.

## Cost

We measured only roughly, on a busy machine. With everything armed, Redis did 0.99 as many requests for its CPU time with recording and the log on as with them off,
and 0.98 with a pipeline of 16. Those are medians of 15 alternating rounds, which ranged from 0.88 to 1.20. Both sides ran the log's inline tests, so their cost is
not included. The resident size grew by 6 MB. We have not measured what the waits for claimed locks cost a contended server.

## Wrong guesses

- We first failed only the allocation of the overrun block, and then thought that enlarging it made failure needless. Neither helps an overrun of the stack.
- A repeated run took no new checkpoint, so a block could grow only once. nginx died 13 times on `long-password`.
- Clang's `__builtin_setjmp` was our first suspect for a crash after rewinds. The cause was the test's own reporting, which closed the log. We kept our own pair anyway.
- After a rewind we first forgot every stack variable's bounds. A second attack on an older frame would then have gone unchecked.

## What is left

- Most arrays on the stack have since got [room to grow](stack-room.md).
- **Without a hook, an overrun of the stack, a global or an older block ends the worker** if it comes in a later turn or after something irreversible, and the program does not
  survive a failed allocation. Rewinding to `epoll_wait` and injecting a reset could cover later turns. It needs a way to tell whose work is running, and we did not try it.
- A failed allocation may make the program abort with its own message about memory. That is reported as an ended worker, unless it dies inside a library, as an uncaught `std::bad_alloc` does.
- A reply that is failed has still reached the offender. A server that acknowledges first and acts afterwards may then not act, on that connection only.
- A relaxed atomic store, or a store to unlocked shared data, is undone like any other. So is another thread's write to a local variable of a function that has no loop, if that function has run since the checkpoint.
- After a read from a back end, it is the back end's connection that is dropped.
- A loop that began while the program was dormant, and touches no memory itself, stays dormant. A checkpoint does not survive a return to it.
- `std::shared_ptr` in a threaded program, sequentially consistent counters and exceptions close the log.
