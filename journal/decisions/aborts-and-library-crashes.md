# Failed assertions and crashes in libraries

`-fcordon-aborts` makes a failed assertion a fault, which is signed and undone. A crash in an unchecked library is named after the call that led to it. Only the second is on by default.

## The problem

A tester planted the shapes of 22 public reports in small servers. In public-32 a datagram fails an assertion, and in public-27 a system library follows a null pointer. Nothing was logged, and each attack ended the server.

## Aborts

A database aborts after a failed sync, or on finding damage, to save its data. So three rules keep such an abort from being signed or undone.

| Rule | Holds at |
|---|---|
| An abort is no fault if `errno` shows a call that has failed since the last input. A successful read clears `errno` for that, while the program is armed | Detectors, members and armed servers, since the check is in the program |
| An abort counts as a crash in the sandbox, so it is doubted if a missing file or variable could be its cause | Members |
| It is only ever undone back to a read. Any write, sync or unchecked call has made that impossible. It goes ahead too if the request has looked at a file, or the process has shared memory | Armed servers |

| Option for its name | Result |
|---|---|
| The call of `abort` | A server's own `panic` has one call for all its callers. One bad tag would then sign its check for damage too |
| **The first call since the last input that was not to return** | Chosen. A call counts if the compiler knows that nothing follows it |
| Stop at that first call, before the server logs | It would undo more. But PostgreSQL's `ereport` does not return from an ordinary error either, so it could block legitimate requests |

**The limits.** A failure that sets no `errno`, or one that the program has cleared, is unseen in the sandbox. Damage in private memory that trips a signed assertion drops each request that meets it, where the server would have ended. A function for assertions that writes its own log file commits, so the abort is signed and still goes ahead.

## Crashes in libraries

Checked code notes each call that may leave it, and a crash outside checked code belongs to that call. Unwinding the stack would cost no time at calls, but a replay has no unwinder, and every call would still need a record. The signature cannot undo the library's work. It gives the attack a name, a line and a client, and lets a hook recover.

## Results

| | Without | With |
|---|---|---|
| public-32 | Not detected | Signed in 0.08 s. Three variants were undone, and no request was lost |
| public-27 | Not detected | Signed in 0.08 s. Each variant still ends the server |

Dormant code is unchanged, but for one test of a flag at each read and wait.

## Why aborts are off

A new kind is to be on by default only if the six examples' own test suites, and the ordinary sessions of the thirty tried servers, get no signature from it. Both met that, but [a signed abort can wedge a server](new-kinds-of-fault.md#which-kinds-are-on-by-default) that a crash would have healed. With both, the trials of memcached and dnsmasq passed, and none of their 400 legitimate inputs was blocked.

**Test.** `testing/known-bugs/run public-32`.
