# Why stopped requests ran on

At 40,000 hosts, about half of the stopped attacks ran on: the fault was made harmless, but the request was not undone. There were five causes. Three are mended or nearly so, one is OpenSSL's assembly, and in the last the request is over before its fault.
We found no rule that is safe for every server and stops a request which cannot be undone. A worker with one client can be ended, if its owner allows.

## The causes

Each cell is how many of 100 attacks ran on, by `examples/run contain SERVER WORK --seconds 1 --sites 10`. Each is one run of a debug build on a busy machine. No process ended, and no other client's request was lost or wrong.

| Cause | Bug | Before | After | Change |
|---|---|---|---|---|
| OpenSSL counts references with atomic operations, calls `pthread_once`, and wipes memory in assembly. Each committed | `long-name` | All | 14 | Those are logged in a process with one thread and no shared memory |
| | `many-protocols` | All | 12 | |
| | `long-list` | All | 20 | |
| | `unknown-psk-mode` | All | 0 | |
| | `stale-responders` | All | 58 | |
| Every second fault in a back end's answer was let run on, in case the server would ask again for ever | nginx's `long-location` | 41, and 41 when pipelined | 15, and 33 | It is failed each time, while the last failure cost only the client who asked |
| A pipelined request has no read, and the reply before it has used a file | `long-redirect`, pipelined | 49 | 0 | `examples/nginx-tls/hook.patch` |
| | `forwarded-separators`, pipelined | 34 | 0 | |
| | `long-entity-tag`, pipelined | 37 | 0 | |
| The fault comes after the request's work | `long-password`, in the access log | 96 | 96 | None is possible |
| | `keep-alive-header`, after the reply | 91 | 91 | |
| | `long-upload-name`, once the file is stored | 100 | 100 | |

OpenSSL's "before" is from [the earlier run](../runs/real-path-at-forty-thousand.md), and was not repeated. What was left there is [traced below](#the-second-count).

The last three are a sixth of that run's bugs. Their requests were ordinary ones, and had been served. They still count as `ran_on`, which is true.

## The second count

At the next run of that size, a third of the attacks ran on. A build that printed the call which had closed the log then took 40 variants of each bug. Each cell is how many ran on, in one run on a loaded machine.

| Bugs | Cause | Before | After | Change |
|---|---|---|---|---|
| nginx's three whose fault follows their work | The reply had gone, or the file was stored | 116 of 120 | | None |
| nginx's other four | The first use of a pattern in a worker, and calls for a back end | 12 of 160 | | None |
| Redis's `stale-name` | All 40 had been undone. The name's second release, as the client was freed, was counted as a further attack | 24 of 40 | 0 | A release of the block that was last stopped, outside any request, belongs to that attack. **This mends a count, and stops nothing more** |
| Redis's other four | | 0 of 160 | | |
| OpenSSL's three overruns | A new session's id, made with AES in assembly | 27 of 120 | 0 | `examples/openssl/hook.patch` |
| OpenSSL's `stale-responders` | Its first fault comes as the connection is freed | 20 of 40 | 20 | None |

So about a fifth of those 17 bugs' attacks should still run on, nearly all because the request is over before its fault. Holding back every reply until its handler ends would make those undoable. We did not build it: a held write must be reported as whole before the kernel has taken it, and such a request was an ordinary one.

## Rules that we rejected

| Rule for a request that runs on | Why not |
|---|---|
| Fail its writes to back ends, and its connections to them (reasoned) | A proxy then marks the back end as down, or closes a connection that others share. And HAProxy forwards in a later turn, when nothing shows whose bytes those are. It keeps its hook |
| Fail its writes to files (reasoned) | One buffer may hold other clients' acknowledged work, and a database aborts on such a failure |
| Count it as blocked if its client was cut and nothing was sent (reasoned) | What it stored in memory stays |
| **Send SIGTERM to a worker that has only that client** | Built, and briefly on by default. See below |

## Ending a dedicated worker

PostgreSQL commits an attack's `INSERT`, because its shared memory leaves nothing to rewind to. But its worker has one client, and gives up its transaction on SIGTERM. We guessed that any program which sets its own handler after the fork has made that promise.

A tester showed otherwise at once. Most such handlers only exit. The signal comes just before a step that cannot be undone, so it fell between a debit and its credit, and a note that had been acknowledged was never flushed. It is now the option `-fcordon-end-workers`.

With the signal, nine attacks on PostgreSQL 15 were each an `INSERT` that overran a block or used a freed one. None was committed. The nine rows that those sessions had stored before stayed, and so did another client's session. They still count as `ran_on`, since only the program knows that it gave up.

The signal waits for the next commit, because any signal gives up the checkpoint, and an enlarged block may have to grow again.

## Ending a worker at once

Postfix leaves its commands by `longjmp`, Exim reads through GnuTLS, and PHP's scripts use shared memory, so none can be undone or take the hook. But each worker has one client, and may crash at any moment. `-fcordon-end-workers=now` ends it in place of running on.
It is no default, for the reason above: a request that cannot be undone has by then done a part of its work.

| Attacks under `examples/run contain --seconds 2` | Ran on before | Now |
|---|---|---|
| Exim | 800 of 800 | 0 of 800 |
| Postfix | 28 of 28, in a trial | 0 of 800 |
| Dovecot | 595 of 800 | 0 of 800 |
| PHP-FPM's script | 14 of 14, in a trial | 0 of 200 |

We got two things wrong on the way.

- **The client is not always the last thing read.** `smtpd` asks other programs between a command and its fault, and so was never ended. The rule now looks for the process's only client.
- **Status 86 made it worse.** Postfix's master stops starting a service if a worker fails on its first job, for a minute by default. Even with 1 s, other clients lost 544 of 20,000 requests. A worker that accepts its own clients now ends with 0, and none was lost. One that was forked for a job keeps 86, since its parent could take 0 for success.

Each attack now costs a new process. An ended `cleanup` probably leaves its unfinished file in the queue, as a crash would.

## A null pointer in a teardown

In public-24 a back end closes, and the handler that clears up stores through null. A failed read would take the same path, so nothing can be undone, and each attack ended the server.
Such a store is now skipped, as the last resort, until that handler returns. It changes no object, and gives the program no made-up value. The rule is this narrow because a skipped store in a live request could be acknowledged. A load through null still ends the worker, so the five servers that [a null pointer killed](../runs/twenty-servers.md) were not counted again.

## The variants that Redis took

Armed servers took 57 of 32,168 attacks in that run, and those listed were variants of `range-past-end` with another site and another object. We sent 300 variants to one armed Redis with one signature.
It noticed all 246 that made a fault, and stopped 244. The first long read with a second name was held, and signed within the hold. The other two were [short reads](short-reads.md), which show only zeros and can get no signature. About two in five of that bug's faults are short.

So the 57 are probably short reads, and holds that outlasted their second. We do not have those inputs. A cure for the first would stop short reads at places that no signature names, which drops legitimate requests.

With the lab's 33 variants of that bug and 24 hosts, we later had such inputs. There are three kinds of answer.

| Answer | Variant | Is it wrong? |
|---|---|---|
| A server takes it | A read of 1 byte, with another site and object. This is by its replay, and was not seen in those runs | No. It shows a zero |
| A server takes it after a hold | A read of 50 to 80 KB, with another site and object. Its second signature came after about 3 s on four loaded cores | **It is a real leak, and one such read crashed Redis.** It is [the known limit](../bugs/variants-that-a-signature-misses.md) of a signature's name, and only a quicker search narrows it |
| A guard says `unchecked` | The same three. The replay finds the read, which no signature covers and a guard never reports. Two then do not finish, which reads as `over_budget` | No. The guard does not vouch for it |

A server could stop such a request once its own agent has reproduced the fault, with no signature yet. That gives up the rule that only the committee makes a server stop a read, so we left it.

## A long read that outlasts its hold

The hold cannot be longer, since a stuck agent may stall a server for only 1 s. The read cannot be stopped, since a legitimate request may make it, and only the committee can say. So it goes ahead, but a `memcpy` then gets zeros for all that lies outside its source.
Such zeros were [wrong for a stopped read](../bugs/running-on-zeros.md), which can be refused instead. Here the only other choice is a neighbour's bytes. A copy that is itself a fault, and starts in another object where the last one ended, gets only zeros, since Redis copies a reply in parts.

With the other agents paused, so that no second signature could come, two such variants each drew a reply of 80 KB from a Redis that held marked values. One reply had 78 of the marks before, and neither had any after.

It does not cover a loop, another call such as `write`, or a further part that lies wholly inside one neighbour. The rest of a heap block's own slot is still copied, because a block that `realloc` has shrunk has its own bytes there.
The lab still counts such a request as taken. A guard's `unchecked` for it stays too: that answer is true, and lets nothing leak by itself.

## Work that may stop

FreeRADIUS and OpenLDAP [carried out attacks inside the hook](../runs/four-untried-servers.md), because an object is enlarged before the hook is asked.

| Option | Verdict |
|---|---|
| Ask every hook first | Redis's refuses a write that was not undone, so Redis would end where it now runs on |
| Ask first, and enlarge if it refuses | A hook of 0.3.0 may clear up before it refuses |
| **Let the work say where it may stop, by `cordon_may_stop`** | Chosen. One attempt can also have both kinds of part, as OpenLDAP's parsing and its transaction are |

With [those hooks](../../testing/trials/untried/hooks.patch), all 14 variants were blocked in each of Knot DNS, FreeRADIUS and OpenLDAP, and none ran on. OpenLDAP stored none, and FreeRADIUS still sends a reply of its own. That was one loaded run each, and none of 1,509 legitimate requests was lost.
Knot had no hook before, so its gain may be the hook's alone. With no hook all three still run on.

## Tests

The scenes in `atomics.c`, `dedicated.c` and `teardown.c`, and `passed_on` in `owners.c`, all in `crates/native/compiler/tests/containment`.
