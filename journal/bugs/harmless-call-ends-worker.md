# A harmless call of the C library makes a request impossible to undo

Ids: user-280. Fixed.

**Found by** an independent trial of untried servers.

**How it showed.** One variant of a signed null pointer ends e2guardian, or coturn, with all its clients. e2guardian copies each line out of its buffer with `memccpy`. coturn walks each datagram's control messages with `CMSG_NXTHDR`, which is a call unless the compiler inlines it. In a small server, `regexec`, `strerror_r` and `pthread_mutex_init` on a new block do the same. Nobody else can see any of these. 0.2.0 has the bug too.

**Cause.** They were missing from `Rows` in `pass/undo_effects.cpp`, so each counted as a call into an unchecked library, and committed. coturn later calls the system's libevent too, so it would still end.

**The fix.** These are now on the list. We read each one's source in glibc 2.36.

| Call | What it changes | What the log does |
|---|---|---|
| `CMSG_NXTHDR`, GNU `basename`, `pthread_mutexattr_destroy` | Nothing | Nothing |
| `memccpy`, `pthread_mutexattr_init`, `pthread_mutexattr_settype` | Its target | Saves the bytes that it will write |
| Both forms of `strerror_r` | Its target, and the cache of translations | Finds the length by a trial, and pauses |
| `regexec` | The groups, and the expression's cache of states, under its lock | Saves the groups, and pauses |
| `lseek` | A file's position | Commits, unless a rewind would close the file |
| `pthread_mutex_init`, `pthread_rwlock_init`, `pthread_cond_init` | The lock | Commits, unless it is in one of the request's last eight new blocks |

**What still commits.** Any call that is not listed, which is [contain-1](stopped-attack-ends-worker.md). The trial's servers also import the following, and we left them out.

| Call | Why |
|---|---|
| `pthread_spin_lock` | It is a lock, whose releases nothing counts. So Icecast's requests still commit |
| `pthread_mutex_destroy`, and a lock that is made on the stack | A rewind may have to take that lock back |
| `dirname`, POSIX `basename` | We listed them, and took them off again. Saving a wild path crashed at another site than the call did, so a signature would have missed it |
| `tzset` | We listed it, and took it off again. [A rewind kept the attack's time zone](rewind-keeps-a-time-zone.md) |
| `regexec` and `strerror_r`, if the program has its own `malloc` | [A rewind freed what they had kept](rewind-frees-a-matchers-states.md) |
| `getnameinfo` | It may load modules and ask a name server |
| `getcwd`, `realpath`, `readlink`, `gethostname`, `uname`, `sigemptyset`, `sigaddset` | No server was seen to end for them, and we did not review them |

The real servers were not run again.

**Tests.** `testing/known-bugs/run user-280`, a work for each call in `containment/crossings.cpp`, and three scenes in `containment/calls.c`.
