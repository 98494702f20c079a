# A search's trials begin in the session's own process

A fork of the snapshot accepts one client and is sent one of the build's logins, and the process that then holds the connection becomes a second snapshot. A search plays its trials there, in rewinders, and goes back to the whole server for any trial that turns to another process. Evidence is still checked in the whole server, and witnesses and members never use a session.

## The problem

A server that forks was never rewound. Each of PostgreSQL's 170 trials started its helpers and a back end again, and each of sshd's did a key exchange and a login. Both took 4 to 6 s to sign.

## Options

| Option | Result |
|---|---|
| Forks that are kept ready behind the login | Reasoned. It hides the first few, but 200 trials still take 8 to 17 s of processor time |
| Make the helpers' work a part of start-up | Reasoned. A snapshot holds one process, so every helper, and what they share, would have to be copied for each trial. It does nothing for sshd |
| A snapshot of a whole tree of processes | Reasoned. Each copy would have the wrong parent, so `wait` and `SIGCHLD` would need imitating, and rewinders could not be used |
| A snapshot behind any unchanged prefix | Rejected. To freeze a process needs `/proc` and free forks, which nothing that has read an attacker's bytes may have |
| A cheaper login in the recipes | It helps one server, and its owner would have to know |
| **A snapshot of the one process, behind input that the owner wrote** | Chosen. It is an ordinary snapshot, so forks, rewinders and the supervisor are unchanged |

## The rules

- **An opening** is a listener and perhaps a login. It is made when a search first needs it, or ahead on a host that keeps a fork ready. It is kept only if it has forked, logged in or started a worker.
- **The session is the youngest process that holds the connection,** if that has one thread.
- **A fault there is real,** since the other processes might have been paused. A trial with no fault counts only if none of them could have woken. It must not have signalled one, left anything unread in a pipe, pair or eventfd from before the snapshot, or reached the time of their first timer. Otherwise it is played again in the whole server.
- **There is no session** if that process has a living child, or if another holds a lock or waits on a futex in shared memory.
- **A transcript fits** if it has one client, and no clock, address or random bytes that the opening would have taken.
- **A login is first tried with no TLS before it.** A handshake's terms are the client's, so no snapshot can follow one. If the account needs TLS, the opening has no login, and each trial does both.
- **Nobody consents to an opening's calls,** so the library itself refuses a signal to any process that the opening did not make.

## What we guessed wrong

sshd had no session at first. It sleeps for a few milliseconds to hide how long a login took, so the login was not over when the server fell idle. The clock now runs while a login has left a thread asleep, in every replay.

Half of PostgreSQL's first searches then failed their last check, and began again in the whole server. Once that had hung up on a spoiled request for TLS, the transcript's handshake opened a second connection, which a session cannot take. No recording means that, so such a handshake now does nothing.

**The first rule leaked.** It took only a write or a signal for a call on another process. A tester's server looked an unknown token up through a helper, by shared memory, a semaphore, a spool file or a lock. No helper answered in the snapshot, so the real token seemed needed, and stayed in the evidence. Among 250 needed words, the sample of four rarely noticed. The rule now asks what could wake the others, and not how the session speaks to them. The tester's own remedy, to play each part that stays in the whole server, is as sound, and would cost sshd about fifty whole replays.

## Measurements

All ran on four cores of a machine with a load of 30 to 280, so the times are only bounds. The example `search` of `cordon-replay` minimised two saved reports of each bug. 10f9e236 was a release build, and the others were debug builds.

| Milliseconds, and then processor milliseconds | 10f9e236 | ca53de30, which could leak | With the mended rule |
|---|---|---|---|
| sshd, before its login | 600 to 659; 1,850 to 1,910 | 124 to 244; 340 to 600 | 292 to 300; 490 to 520 |
| sshd, behind it | 2,729 to 2,892; 7,680 to 8,160 | 286 to 336; 650 to 790 | 448 to 469; 890 to 920 |
| PostgreSQL, before its login | 3,498 to 3,642; 10,880 to 11,330 | 607 to 748; 1,640 to 2,010 | Not run |
| PostgreSQL, behind it | 4,375 to 5,249; 13,710 to 16,570 | 599 to 800; 1,700 to 2,290 | 1,775; 5,600, for one report under `perf` |
| Exim, a subject behind `STARTTLS` | 626 to 658; 1,380 to 1,530 | | 212 to 228; 590 to 640 |
| Postfix's `cleanup`, one report | 1,522 to 1,746; 4,150 to 4,250 | | 670 to 834; 2,530 to 3,050 |

The last column also has other changes to the minimiser, which added up to a half to the trials. At first the mended rule made `cleanup` twice as slow as 10f9e236, since each of its trials writes to its master. A whole replay of a worker has no master either, so the rule now applies only if the opening has forked.

`examples/run trial` with eight hosts and `--seed 8841` ran once for each release build, on servers that 10f9e236 had compiled from clean.

| From the attack until all are armed, ms | 10f9e236 | c9d2dc43 |
|---|---|---|
| sshd, before and behind its login | 1,027 and 5,321 | 551 and 1,111 |
| PostgreSQL, before and behind its login | 5,634 and 6,406 | 1,096 and 2,245 |

## What stands in the way of 1 s

- **PostgreSQL's helpers wake by their own timers** within the 1.7 s that follow a transcript. So each refusal that leaves its back end alive is played again in the whole server: 39 of 140 trials, and nine tenths of their time.
- **A whole replay of it has no large part.** Two thirds are in the kernel, for faults, forks and copies of files.
- **The last check and each witness and member** still play the whole server, twice if it has missed a file.
- **Postfix's `cleanup` needs nearly 800 trials,** which no snapshot makes fewer.
