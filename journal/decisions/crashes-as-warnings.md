# A crash on any host is a warning

Every server reports its own crashes, with their call stacks, even while dormant. The status has a gap for an hour afterwards. The crashed server stands in a second election, whose winners detect for ten minutes.

## The problem

About 31 hosts in 32 are no detectors. A tester's attacks killed their workers, and whole servers, with no event, while the status said "protected". So did attacks that a signature stopped only by ending a worker, or that ran on.

## Who sees the crash

| Option | Result |
|---|---|
| The sidecar waits for the server's processes | It is not their parent, so it gets no status of a worker, and no stack |
| Report when the default action is about to run | It misses a handler that logs and calls `_exit` |
| **Note it at the first signal. The sidecar reports it once the process has gone** | Chosen. A handler that returns or jumps withdraws the note |

The note takes one of the mailbox's last four slots for reports, under two new states. So the layout is unchanged, and an older sidecar only frees the slot after 10 s.

## The call stack

Dormant code keeps no frame pointers, so the unwinder's tables are needed. `backtrace` loads its unwinder at the first use, which a broken heap or a changed root would prevent, so the runtime uses it once at its start. An overrun often spoils the very stack that is unwound. A second fault there must not change how the process ends, so the unwinder runs on its own stack, under a temporary handler, and keeps the calls that it had found. We rejected copying the stack to the sidecar, since that holds clients' data and needs a second unwinder. The sidecar only names the functions, from the files' symbols.

A stack that has run out has no room for any handler, so the first thread gets a spare one of 1 MB. Other threads do not, since a server with a thread for each client would pay three system calls for each.

## Who detects

A query of death crashes every server at once, and a detector can be many times slower. So the crash alone must not decide.

| Option | Result |
|---|---|
| A crashed host detects if its ticket is in the lowest 16th | It needs no message, but 15 crashes in 16 would change nothing, and a small fleet would seldom gain a detector |
| The ordinary election, among crashed hosts | Its one in 32 can pass two in a small service, and every host counts as chosen until it hears a beacon |
| **Only that election's volunteers, once they have been unopposed for 0.7 s** | Chosen. In virtual time, with 1, 8 and 200 hosts that crash at once, each half never had more than one, and had it within 1 s |

That is two for each build, although a large fleet could afford one in 16. It has many detectors already. Hosts of 0.3.0 do not pass these beacons on, so more may be chosen during an upgrade.

## The status

A census's fields cannot change, and a further question to every host would double a survey. So a host with harm to tell of answers `WantState` with `Harms`, as one with a failing disk does, and only such hosts are asked again. The sums come from the kept records of attacks, and so outlast the agent. A crash's record has the layout of a stop, with a bug of zeros. A new variant would have made an older `cordon events` drop the whole page.

**Test.** `testing/known-bugs/run contain-14`.
