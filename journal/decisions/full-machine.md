# A verdict must also hold on a machine that has everything

A real machine lies between the sandbox, which has nothing outside the build, and a full machine. That one has a file at every path, except in the packed folders and under names that were made up just now. **A fault counts only if some input brings it about on both. A request is clean only if it is clean on both, and asks no more of a missing file than whether it exists.**

**The problem.** The [first design](missing-files.md) gave a replay a list of what it had missed, and then a longer list. Each limit of that list became a bug, and so did each test of whether a new miss was "the same file, renamed": verdict-60, 64, 70, 110, 111 and 132. Guessing at a file's kind and contents gave verdict-65, 112 and 113.

**Why the rule holds.** The full machine needs no list, so no number of files or variables gets past it. Changing the input is only a search. Whatever it tries, a fault on the full machine needs no file to be missing but one with a made-up name, and every real machine lacks such a name. So the search may try short words, and a wrong try costs only a replay. A key that picks a shard finds that shard there.

| Option | Result |
|---|---|
| Sign nothing after a miss | Reasoned. An attacker would ask for a missing file first |
| Call no request clean after any miss | Reasoned. Servers watch files from timers, which run in every replay. So a replay with no client shows which misses those are |
| Doubt each crash that follows a read of a stand-in's contents | Reasoned. It is the only sound rule for contents, but a server that parses one optional variable or file would get no signature for any crash |
| Have each host look at its own disk | Reasoned. Members are often not servers, verdicts would differ between hosts, and a client could probe their disks |
| **The full machine** | Chosen. It deleted the 16 rounds, the 16 variables, the shortest word, the comparison of old and new paths, and the replay with folders |

**What no rule can decide.** In each of these, two fleets have the same build and input, and the fault is real in only one. The owner can settle those about files, with `files`.

- A fault that only the real contents of a file or a variable avoid is signed (sandbox-23, verdict-64). On a machine with no such file, that fault is real.
- A fault behind a hashed name is not signed (verdict-60). A cache with some of its 256 files looks like a store with all of its 256 shards.

**Two assumptions remain.** No machine has a file for every name of three letters, or for every number of seven digits. And none has an endless row of files, so every 2,000th file that the first replay did not ask for is missing.

**Wrong at first.** All imagined paths shared one file, so renaming or locking them failed. Now only those beyond 128 changed files do, or 16 in a server that has forked. Files that a timer watches were left off the full machine, which allowed exploits behind them.

**Cost.** A request is `unchecked` if it calls `stat` on a path outside the packed folders, or reads a file in `/proc` or `/sys` that the build lacks. Before, it was allowed if an empty file changed nothing. A fault behind a name that the server cuts to one or two letters is not signed. A build carries its own replay library, so a stored one needs `cordon upgrade`. Until then, [its misses cast doubt](../bugs/older-library-lacks-the-full-machine.md).
