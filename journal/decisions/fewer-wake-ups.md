# Fewer wake-ups for a signature

A signature now wakes an ordinary host five or six times, where it woke it ten times. A block that only orders what is enforced already wakes no thread for the tables' files, and a plain write to the store does not wake the engine.
**The target of 0.5 ms is missed, and no gain in processor time is proved.** Three quarters of the cost is on the engine's thread.

All figures are from four cores of a virtual machine whose other cores and disk were busy.

## The problem

[A signature cost 2.5 ms](what-a-signature-costs.md), and we took much of that for waking threads. `strace` followed ordinary hosts of 10f9e236 through idle seconds and one signature.

| When | What woke | Now |
|---|---|---|
| Each pulse | The engine, for 6 system calls | The same |
| Every 5 s | The store's thread, to see that its file is in place | A write counts as that check |
| The voucher, and again the block | The API's thread, to look for overrides | Only on a host that has an override |
| The same two, if the host may run a server | A new thread, to note the table beside the socket | The spare thread, and only for the voucher |
| 2 to 3 s later | The store's thread, and then the engine | The engine hears at its next turn, unless something waits for that write |
| Within a minute, or at once with a server | A new thread that saves the table with two syncs | The same |
| After that save | Another new thread for the note, a timer, and a second round of all this for the block | One job if there is a note to remove |

## What it gains

These are the calls of all threads but the engine's, in 12 s with one signature of `depot`, at three hosts of each kind. "After" has that day's other changes too.

| Host | Calls before | After | New threads before | After |
|---|---|---|---|---|
| With no server | 160 to 169 | 84 or 85 | 3 or 4 | 1 |
| With a server, and the lab's calls to its API | 277 to 290 | 253 to 269 | 2 | 2 |

`host_cost.py --hosts 560` ran in turn on 10f9e236, and on this change with fewer warm sandboxes. Each cell is the median host.

| | Before | After |
|---|---|---|
| Wake-ups for a signature | 10.4, 10.3 | 5.0, 6.0 |
| Its processor time, ms | 2.96, 3.07 | 2.48, **3.19** |
| An idle second, ms | 0.34, 0.34 | 0.33, 0.33 |

The last run was disturbed: its hosts also got more datagrams. With the ordinary hosts on two cores of their own, one pair of runs gave 2.74 and 2.06 ms. The changes were not timed apart, and we did not count page faults.

## What stands in the way

We guessed wrongly that other threads were much of the cost. In a profile of 560 hosts on two cores they were about a fifth.
Of the engine's samples during outbreaks, curve arithmetic had 32%, the kernel 12%, the C library 9% and the agent's own code 7%. The rest is spread over hundreds of functions, which run with cold caches.

| Idea | Why not |
|---|---|
| Skip the engine's housekeeping in most turns | It is about a tenth of an idle turn |
| Save no new signature on a host that has never had a server | A first server that starts after the agent has been killed would lack them all |
| Save the table on the store's thread | One hung disk would then stop both |

At 160,000 hosts, robbed machines had hundreds of threads waiting to make a folder, and hundreds of stores' threads runnable or waiting for the file system's journal.
Each save called `mkdir` and `chmod` on its folder, whose parent a machine's hosts share, and now looks first. We have not measured that. The saves' syncs probably cause the waits for the journal, and they remain.

## A restart

332 hosts with 10,000 signatures, started together on four cores, were all ready after 3.3 s and had used 36 ms each. The target is 2.5 s, and nothing was changed for it.
In a profile, starting a sandbox had about 18%, the arming table 15%, reading the store 12% or more, and locking the program 5%. Most hosts of a large datacenter now start no sandbox.
The store reads and hashes each block below its snapshot twice: once in its scan, and once to check the chain. The table is made on the API's thread, at the priority of the hosts that are still starting. Those are the next two things to cut.
