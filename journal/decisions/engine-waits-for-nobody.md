# The engine waits for no disk and no check

On a full machine the engine stopped for seconds in three places, each time behind a thread that had a low priority and no core. All three are gone, and a yield now ends with the signature's block.
On one overloaded machine the last host's worst delay fell from 6.0 and 7.9 s to 1.2 and 1.4. No simpler rule of priority did as well as yielding, so that stays.

## The problem

[Among 500,000 hosts](../runs/half-a-million-real-hosts.md), machines that lost half of their time read some packets 20 to 40 s late, or never. A signature should have taken them 1.2 s.

**To see it, the fleet's folder needs a file system with a journal.** The development machine's has none, so we put an ext4 of 4 GB on a loop device.
The lab's `starve` then confined four fifths of the hosts to two cores of three, and stole 50 to 70% of those. An outbreak came every 3 s, with 340 ms between sites and 1% loss.

With 1,200 hosts of a release build and 60% stolen, the fleet logged seven signatures of 55 in four minutes. Every two seconds we listed each thread's state, and we took the stacks of the engines that stayed blocked.

| The engine waited in | Behind | Now |
|---|---|---|
| A store to the lab's mapped tables, for each signature | The file system's journal, which a clean page needs before it may change | The tables are in memory. This was the lab's fault, and no real host had it |
| A log line such as "this host is not ready", if the log is a file | The same journal. A file always polls as writable | Another thread writes the line. Only the store's thread still waits for that disk |
| Its look at each sandbox, once a second | A check at a niceness of 0, which lost its core while it armed the sandbox | It uses the last answer if the lock is taken. The API's thread also waited there, to answer `busy`, and no longer does |

**Why the journal stops for minutes.** When it is full, every writer queues for one mutex, and each must get a core before the next can go. We saw over 2,000 threads of 960 hosts in that queue.
The first two rows feed each other, since a host that is late logs that it is not ready.

Our first fix for the log exempted only the engine and the API. The tester then froze the log's file system, and the thread that arms servers hung while its host stayed ready. So not waiting is now the default.
A thread does wait if the system refuses it another. A review found that an agent at its limit of tasks otherwise logged nothing until its store next wrote.

## What each change gained

All further runs have 720 hosts of a debug build, on a machine whose other cores were busy. Members have another disk and the lab probes one host, as on one slow machine among hundreds.
Times are in ms **from the first host that enforced** to the last, because the reporters and witnesses were starved too. Each cell is one run of eight outbreaks with 66% stolen, and they ran in turn.

| | Median | Worst | Samples with a blocked engine |
|---|---|---|---|
| As it was | 2,503, 2,347 | 6,035, 7,914 | Up to 55 hosts at once |
| The tables in memory | 1,739 | 3,022 | Up to 10 |
| ... and the log, and the sandbox's lock | 1,011, 988 | 1,370, 1,226 | None |

The last column is from the first run of each, and is five times the count in a fifth of the hosts. We did not time the log and the lock apart.

A switch then changed the rule in a running fleet, for five outbreaks at a time. A cell has the median of each five. This table has 68% stolen, and all three fixes.

| | Last host |
|---|---|
| A yield lasts 1.5 s, as before | 1,088, 2,101, 2,719, 1,893 |
| **It ends with the block** (chosen) | 885, 888, 829, 838, 799, and 2,117 straight after the old rule |
| ... and no engine loses its place for being busy | 1,066, 1,058 |
| ... or stores and tables are written at -15 | 3,158, 949, 789 |
| No engine loses its place for being busy, by itself | 1,062, 2,724 |

An engine that had its block after 1 s used to go back to -5, and might get no further turn before the next signature.

## Simpler rules were worse

These had 60% stolen, and the yield of 1.5 s. In all but the first, the disk's work ran at -15 too.

| Where an engine waits | 99% of the hosts | Last host |
|---|---|---|
| As it was: -15 while light, and -5 while it yields | 619, 586 | 651, 1,527 |
| The same, with only the disk's work raised | 1,746 | 1,913 |
| Always at -15 | 1,304, 1,191 | 1,432, 1,257 |
| A leaf yields to -10, and nothing else changes its place | 795, 983 | 1,282, 1,024 |
| A leaf yields by a time slice of 8 ms, at -15 | 1,047 | 1,222 |
| Leaves at -10 and yielding to -5, and branches at -15 | 1,705, 2,014 | 1,757, 2,058 |

With 50% stolen and no change of priority during a turn, leaves at -5, -10 and -15 took 1,467, 889 and 689 ms to the last host, against 468. The commit "Try other rules of priority for a full machine, by switches" has them all.

## Wrong guesses

- **That the disk's work costs the cores.** Engines took 85% of the hosts' time, three quarters of that in their own code, and stores 3%. So no write or sync was removed.
- **That yielding starved hosts.** It halves the time to 99% of them. Only its end came too late.
- **That one bug's evidence in `thirty-bugs` met a time-out of 2 s.** The lab tests guards at the deadline, and a guard reports a variant that is not yet signed. The outbreak's stages fit that: its own reporter was slower still.
  24 of those 300 outbreaks had evidence after more than 0.3 s, all while some machine lost 40% of its time or more. We think that a cold start shares its core equally with 83 light engines. Nothing was changed for it.

## What is left

- **Past its capacity a machine still falls behind without bound.** With 70% stolen, before the lock's fix, the last hosts took 30 to 65 s under every rule once the fleet had fallen behind. Only a cheaper signature and less repair move that point.
- **The journal still stops,** and with it members' votes and cold sandboxes on that machine. Writing stores and tables at -15 left no queue in 30 samples, against 11 in 39. It did not help the last host, and would outrank servers, so it was not kept.
- Each host also syncs a note on its clock twice every 50 s. Writing that in place would spare the journal, and was not tried.
- A view of the API takes the protocol's lock for a moment at -5, and so can still hold up the engine.
- To answer `cordon status` the engine makes each running server's table, and so waits for any other thread that is making one. This was read in the code, and not seen.
- A stop or an error writes a file's queue first. A panic or SIGKILL loses what is still in it, although a panic's own message is written.
