# A trial borrows a fork's memory, and is otherwise an ordinary replay

The minimiser plays its trials in processes that share the memory of one fork, called a rewinder, which puts that memory back after each. Descriptors, signals and threads are new for each trial, and the usual supervisor plays to it. Before evidence leaves, it is checked in every rewinder and, with a sample of the other trials, in ordinary forks.

## Where a replay's time went

Milliseconds of processor time for one trial of OpenSSL's `stale-responders`, by `perf` on four cores of an overloaded machine. Both columns include the server's start and the replays in ordinary forks, spread over about 1,080 trials.

| | Forks | Rewinders |
|---|---|---|
| Fork and exit | 4.0 | 0.5 |
| Page faults | 2.2 | 0.4 |
| Putting memory back | 0 | 1.3 |
| The server's own code | 2.6 | 1.9 |
| The supervisor | 2.2 | 1.9 |
| The rest | 1.2 | 1.2 |
| **All** | **12.2** | **7.2** |

Half of a fork's cost is its address space: 207 mappings and 218 pages of page tables, since each size of block has a region of its own. No trimming of the fork could remove that.

## Options

| Option | Result |
|---|---|
| A fork that plays the transcript to itself, and protects its pages | A prototype. 1.1 to 1.4 ms, which is still the fastest. But it is a second player, whose mistakes are leaks, and it does nothing for threads, logs, back ends or real TLS |
| Make many forks ahead, and reap them later | Reasoned. It hides the cost only on idle cores, and holds a megabyte of page tables for each |
| A snapshot after the unchanged prefix | Reasoned. It saves a part of the server's fifth, and no fork |
| Map the snapshot's memory from a file, so that a fork copies no page tables | Reasoned. `MADV_DONTNEED` would then bring back old bytes in place of zeroes |
| **A new process with `CLONE_VM` for each trial** | Chosen. Only memory has to be put back. All six examples use it |
| A supervisor that looks at `/proc` less | Built too. It asks the last busy thread's `syscall` file before any `status`, and reads each `status` in one pass |

## How memory is put back

The rewinder compares `/proc/self/maps` with its first state, and mends the difference. It then asks `/proc/self/pagemap` which writable pages are no longer shared with the snapshot, and copies those back. No page is protected, so no system call can fail for that, as the prototype's did. It exits if a trial has changed a mapped file's mapping or a constant, if the server has over 64 MB of data or 1 GB of writable memory, or if the trial forks. That trial then has an ordinary fork, and after three the search stops rewinding.

Since [the scout](scout.md), the snapshot makes the copies once for all its rewinders, and each gets its next trial ready at once.

## Trust

A trial can take its rewinder over. So a rewinder is confined as any replay is, holds none of the snapshot's objects, serves one search, and is stopped except while the supervisor watches it. Such a trial can lie about later trials of the same attack, which could each lie for themselves anyway. Witnesses and members never rewind.

A write to empty memory that is then made read-only again goes unnoticed, and a test uses that. **We first checked only a sample of four refusals, and that test failed about one run in eight,** because half of all refusals are right. Damage lasts, so the evidence is now played in each rewinder too, which finds it every time. After any difference the search begins again, and that sandbox rewinds no more.
