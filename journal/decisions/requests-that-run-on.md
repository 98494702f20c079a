# Why stopped requests ran on

At 40,000 hosts, about half of the stopped attacks ran on: the fault was made harmless, but the request was not undone. There were five causes. Three are mended or nearly so, one is OpenSSL's assembly, and in the last the request is over before its fault.
We found no safe general rule that stops a request which cannot be undone.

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

OpenSSL's "before" is from [the earlier run](../runs/real-path-at-forty-thousand.md), and was not repeated. What is left there is probably its ciphers and hashes in assembly, which make a session's id or follow a first hello. We did not trace it. That client is cut before the server answers it.

The last three are a sixth of that run's bugs. Their requests were ordinary ones, and had been served. They still count as `ran_on`, which is true.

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

## A null pointer in a teardown

In public-24 a back end closes, and the handler that clears up stores through null. A failed read would take the same path, so nothing can be undone, and each attack ended the server.
Such a store is now skipped, as the last resort, until that handler returns. It changes no object, and gives the program no made-up value. The rule is this narrow because a skipped store in a live request could be acknowledged. A load through null still ends the worker, so the five servers that [a null pointer killed](../runs/twenty-servers.md) were not counted again.

## The variants that Redis took

Armed servers took 57 of 32,168 attacks in that run, and those listed were variants of `range-past-end` with another site and another object. We sent 300 variants to one armed Redis with one signature.
It noticed all 246 that made a fault, and stopped 244. The first long read with a second name was held, and signed within the hold. The other two were [short reads](short-reads.md), which show only zeros and can get no signature. About two in five of that bug's faults are short.

So the 57 are probably short reads, and holds that outlasted their second. We do not have those inputs. A cure for the first would stop short reads at places that no signature names, which drops legitimate requests.

## Tests

The scenes in `atomics.c`, `dedicated.c` and `teardown.c`, and `passed_on` in `owners.c`, all in `crates/native/compiler/tests/containment`.
