# Replaying the real server

Witnesses and members run the owner's own program, fully armed, from a snapshot that is forked for each replay. A preloaded library answers the server's
system calls, so every host shows it the same files, clock and network. A supervisor in the agent drives it from outside and trusts nothing that it says,
and Landlock and seccomp confine it with or without namespaces.

## The problem

The WebAssembly twin is an imitation, and it disagreed with the real server in ways that both missed exploits and blocked ordinary requests. It could not
run C++, threads, TLS or UDP. A prototype showed that the real program can be replayed instead, and left these open: servers that fork workers, write files
or call back ends, a start-up that waits for its threads, and the packaged unit, which forbids namespaces.

## What the prototype found

It was 286 lines of preloaded C around programs built with AddressSanitizer, with a supervisor in Python. Each cell is 1,000 replays on one core.

| Program | Clean, p50/p99 ms | Fault | Replays a second, clean | Start, ms | Idle MB | The twin, clean | The twin, a second |
|---|---|---|---|---|---|---|---|
| nginx, 300 sites | 1.4/2.4 | 3.0/4.9 | 95 | 124 | 50 | 0.46/1.1 | 1,975 |
| Redis | 3.6/8.2 | 6.3/12.8 | 136 | 19 | 18 | 0.58/6.5 | 953 |
| Threaded C++ with TLS | 2.4/6.9 | 3.8/7.2 | 116 | 32 | 13 | cannot run it | |

- It agreed with the live server on all of 1,200 inputs. It is 7 to 20 times slower than the twin, so it can confirm exploits but cannot guard every request.
- **The clock, random bytes and the process id must be pinned.** A bug behind Redis's `SPOP` faulted in 100 of 100 replays with all three pinned, and in 50 to 54 with any
  one left free. A race between threads faulted in 104 of 200 on one core and 152 on two, and nothing pins that.
- **Budgets must be processor time.** Beside three busy processes, an exploit that needs 54 ms was confirmed every time under a processor limit of 108 ms, and never under the same wall-clock limit.
- **Forgery works.** A probe printed a report that named an innocent function, and the supervisor believed it.
- Of 19 forbidden calls, none succeeded with namespaces, and only `stat` without them.
- Minimising three connections out of 76 took 1.1 s, and out of 732 took 7.7 s.
- **What failed.** A snapshot died under load until its signals were blocked. A start-up that waits for its threads needed a pool of whole processes, which gave 8 to 31 replays a second.
  A symbolizer cost 35 to 146 ms for each fault. AddressSanitizer missed 672 of 1,024 far writes, and a harmless over-read hid the bug behind it.

## The decisions

Where no figure is given, the choice was reasoned and only the winner was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How to intercept | A seccomp filter raises SIGSYS, and a handler answers the call. Only the clock, `getrandom`, `fork` and OpenSSL are replaced by name | Replacing functions by name, as the prototype did, misses what the C library and the loader call for themselves: `fopen`, `getpwnam`, `dlopen`, timed futexes |
| Who drives | The supervisor holds the far end of each socket, and passes a listener its connections as descriptors. Any thread may wait in any way | A driver inside the server's first waiting thread needs a parser in C, and stalls when that thread blocks elsewhere |
| When the server is idle | [Every thread is off the run queue, and none has run between two passes](#when-a-server-is-idle) | Counting waiters in the library races with threads that are woken but have not yet run |
| Threads of start-up | They run for real. Each stops in a signal handler, and a replay starts a kernel thread on its stack | Holding them back deadlocks a start-up that waits for them. A pool is 4 to 12 times slower |
| Workers | A fork in start-up lets the child go first, and the first process that waits for a client is the snapshot | Running all of nginx's workers in each replay costs a fork each, and which one accepts would vary |
| Helpers, and masters that take part | The build notices them, and moves the snapshot to just before their fork. A replay that writes to a missing process abstains | Killing them silently, as our first version did, calls every request clean |
| Written files | Files in memory, under the library's own table of names | An overlay mount needs namespaces. A folder for each replay needs a quota, and is left behind after SIGKILL |
| Limit on processes | Each `clone` waits for the supervisor's consent | `RLIMIT_NPROC` counts the whole user and exempts root. The unit forbids control groups |
| Dying with the agent | A keeper process adopts orphans, and kills them all when its socket closes | A parent-death signal follows one thread of the agent, and reaches one process |
| What is packed | The whole folder, without sources, objects, other programs and hidden files | Packing only what start-up and `benign/` open would turn other pages into 404s, and hide the bugs behind them |

**The end of a transcript.** A raw request has no close. Stopping at the last byte would miss a server that reads to the end of the stream. Closing at once would miss
`BLPOP none 0.001` followed by an exploit, because Redis frees a client that hangs up. Any client can bring about both, so 1.7 s pass in five steps, every client closes, and 1.2 s more pass.

**Far accesses.** The checks notice one only at a named site. So the guard tells its sandbox the signatures, and the build names every site while it replays `benign/`.
We first stored such an access with its extent. That is the distance between two objects, which varies with the layout, and it would have excused real overflows at the same site.

## Results

nginx 1.22 with 300 sites and Redis 7.0, each with five planted bugs, built with `cordon cc`. `cargo run -p cordon-replay --example measure` gives the times.
**The machine was shared, with a load average of 20 to 120 on 32 cores, so the times show only the order of magnitude.**

| | Redis | nginx |
|---|---|---|
| Same verdict as a live AddressSanitizer server | 600 of 600, 482 of them faults | 600 of 600, 488 of them faults |
| Inputs with one outcome, in 256 replays over 32 sandboxes, 16 at a time on 8 cores | 18 of 18 | 18 of 18 |
| Warm replay of a legitimate request, p50/p99 ms: the best run | 2.9/6.4 | 2.6/3.9 |
| ... the worst of each | 10.5/21.4 | 10.9/22.6 |
| Cold start with its first replay, ms | 28 to 65 | 160 to 230 |
| ... when the bundle must also be unpacked | 120 to 190 | 200 to 290 |
| Bundle, MB | 11.6 | 10.0 |
| Snapshot's own memory, MB | 3.4 | 58 |
| Minimising one connection out of 732 | 5 ms | |
| Minimising three out of 76, and out of 732 | 0.29 s, 1.2 s | |

Debian's builds of memcached, HAProxy and lighttpd also start, snapshot and answer, as does nginx with four workers, TLS, shared zones and a cache.

A profile puts most of the cost in the kernel. The fork took 1.5 ms for Redis and 4.8 ms for nginx. It is made in advance, so it limits only the rate, to about 200 a second for one
nginx sandbox. Page faults then took about 1.5 ms, reading `/proc` 0.5 to 1 ms, and the server's own code 0.5 to 1.2 ms.

Three changes were tried one at a time. Each ran three times in turn with the others, for both servers, spaced and back to back, which makes 12 medians.

| Change | Lower median than without it | Kept |
|---|---|---|
| Sleep between looks at the server, instead of yielding for the first 200 µs | 10 of 12, by up to half | Yes. We had guessed that yielding would be quicker, but on a busy host it gives away a time slice |
| Wake only the threads that have a time-out | 7 of 12, which is within the noise | Yes. An idle Redis gets one signal for each step of the clock, and not four |
| Map the program's code into each fork in advance | 5 of 12 | No |

## What went wrong on the way

- `getaddrinfo` aborted memcached. It connects an IPv6 socket to an IPv4 address, and asserts that the socket's name is a mapped one.
- A snapshot that was taken inside the C library's `fork` deadlocked, because the runtime's fork handlers held its locks.
- Starting a freshly unpacked loader failed with "Text file busy" when another thread's child still had the descriptor that wrote it.
- systemd's `@system-service` lacks `seccomp` and Landlock's calls, and `~@privileged` removes `capset`.

## What remains

- A replay that is taken over can call its own transcript clean, or name any site of the build. It can also pass enough descriptors to itself that replays running at the same moment abstain.
- A server cannot run another program, and a replay that tries cannot be clean.
- It cannot use `io_uring`, `inotify`, POSIX timers or System V memory. [Such a call ends the replay](../bugs/refused-calls.md). Netlink only lists two interfaces.
- A back end cannot be reached during start-up.
- TLS is skipped only if the server calls a dynamically linked OpenSSL on a socket. With memory BIOs or a static library it meets the real handshake.
- A bug behind many silent waits is found only from a transcript that has the pauses: see [replay-2](../bugs/silent-waits.md).
- The minimiser keeps or drops whole reads. It gives up at its deadline if another client's events are not yet shown to be needed, so an attacker who spreads
  a set-up over thousands of reads on a second connection can exhaust it. The fault is then only shown to the operator.

## When a server is idle

Two tests each failed once on an overloaded machine (replay-10). Two sandboxes showed different process ids or seconds, and one replay did not fault. 523 more runs repeated neither.
Both fit a supervisor that calls the server idle too early, and so moves the clock or ends the replay.

| Test of idleness | Why it was wrong |
|---|---|
| Each thread's state in `/proc` is S, and the process's processor time has not moved | A thread that runs has its time counted only at each tick |
| The same, with two passes | S does not mean asleep. A thread sets it *before* it looks whether it need sleep, and may be preempted there. A loop around `waitpid` with `WNOHANG` shows S nearly all the time, and a fault behind one was called clean in our first run |
| **Chosen:** `/proc/TID/syscall` shows each thread off the run queue, and its count of switches is the same before and after | |

Only a thread that runs can wake or make another. The first to do so after the other's look must have run before its own look, and then its count has moved. The same argument needs a complete list of threads, which a listing
of `/proc` does not promise, so the list is checked in between against each process's count of threads and each thread's children. The argument fails only for a sleep that ends by itself and shows as S, as a read from FUSE does.

Two limits also depended on load. The supervisor's own budget paid for polling a server that got no processor, and the backstop was a wall clock. Neither now counts time in which a thread waits for a processor.

`a_thread_that_only_looks_asleep_is_waited_for` is the test. We cannot show that this caused the two failures.
The crate's 69 tests then passed 16 runs of 16, on one or two cores beside three busy loops, with a load average over 100. Twelve earlier runs had found one test that the idle stop could overtake.

It costs a warm replay of Redis about 5% at the median, in six pairs of runs side by side on a busy machine, which ranged from -10% to 18%. Opening `syscall` anew for each look had cost about 30%.
