# A quiet level for armed servers

By default an armed server checks only the functions that its signatures name, until a named object comes to exist. It keeps its undo log all the time, so the first attack ends exactly as it would if everything were checked. That wins back only a part of the lost speed, and we found no rule that drops the log and keeps that promise.

On 32 idle EPYC cores, d4e9cb26 ran `cordon-server-bench --setups plain,dormant,planted --rounds 3 --seconds 0.4 --replays 1 --seed 977` three times. A cell has the range of those runs' medians, as a share of the plain build's requests a second. The older program took none of those runs, since it lacked an option, so this shows no gain by itself.

| | Dormant | Four bugs, each by itself | The dearest bug |
|---|---|---|---|
| nginx | 0.94 to 0.95 | 0.64 to 0.68 | 0.52 to 0.53, `keep-alive-header` |
| Redis | 0.97 to 0.99 | 0.71 to 0.82 | 0.70 to 0.72, `stale-name` |

By processor time, each is 0.01 to 0.05 lower.

## The problem

One signature switched every function to its checked and logged copy, so nginx kept about half of its speed and Redis two thirds, wherever the bug was. The aim was to come within 0.03 of a dormant server where traffic avoids the bug, and to give up no protection.

## Why the log stays

A stopped request is undone back to its last checkpoint, which is mostly its read. Whether a request will reach the bug is known only later. So the log must run from the read, unless the bug provably cannot be reached from there. In nginx every signed bug can, since a request has reached it.

| Way to do without the log | Why not |
|---|---|
| Raise the level in the callers of a named function, or at a named object | Built, and described below. All 20 attacks on a quiet nginx ran on, where 17 had been undone. The second rule ended Redis 29 times in 72, and not 4 |
| Let the first attack run on, only where that ends no process | It cannot be proved. Enlarging a block or an array does not help a length of -1, an index below zero, or an older object at the named site. Failing an allocation ends Redis. A rewind survives all of those |
| Carry nearness through calls by pointer, by their types, and stop at a hook | Reasoned only. nginx reaches every module through pointers, so it would never be quiet. C programs cast such pointers, so types prove nothing |
| Follow the addresses of near functions into the fields that hold them | Reasoned only. Of the ten planted bugs it could help only `long-float`, and Redis puts a caller of that function in its dictionary for modules, which any lookup may read |
| Log lazily, once the site's precondition nears failing | The stores before that moment are the ones that a rewind needs |
| Abandon the handler, as a last resort | It leaves the request's first half done, which could damage the server's data |

## The design

Each function has a third copy, its *quiet* one, which logs and puts its variables on record, but has no checks. A byte for each function, its *gate*, chooses between the quiet copy and the checked one. Dormant code still tests one flag.

| What it must handle | How |
|---|---|
| A named site | Its function's gate is always open. So are those of a file's other copies by length, if the site is one, since a variant often needs a second signature there |
| A named object, at any other site | The allocator and the record of variables make the process *alert* just before such an object exists. For a use after free, that is when a block is freed |
| A named array in a busy function | If its address goes only to checked calls of the C library, no other function can misuse it, and the process stays quiet. Without this, HAProxy's and PHP's planted arrays kept them alert |
| Functions that are running then | A quiet copy tests its gate after each call that may allocate, and goes on in the resumed copy that dormant code already had |
| Threads | It also tests after each atomic or volatile load. Only a pointer that is handed over by a plain race goes unchecked, until the next call |
| Calls through pointers, and libraries | They need nothing, since no rule depends on who calls whom. A file with no quiet copies is always checked |
| Other kinds of fault | They keep the process alert, unless `names.c` lists them |

The process becomes quiet again 64 reads or waits later, once a search has found no named object. It needs no minute of alert after a stop.

**What it gives up.** An alert server also noticed other bugs' null pointers, and asked for their signatures. A quiet one does not, as a dormant one does not. Programs are a fifth to a quarter larger.

## How we know that the first attack ends the same way

Every case of the compiler's tests that has a signature, every scene of containment, and 600 attacks on the differential bank now run at both levels, and must agree. Correct programs are also made alert at six moments while they run.

That found one fault, in 26 of the bank's cases. A repeated run knew a clock's reading by the address of its call. The first run was quiet and the second alert, so the readings differed, and the worker ended. A reading is now known by its place in the source.
Reading the code found two more: a function that is declared `pure` may allocate, and an event loop that resumed was no longer known to be the loop.

## Speed

Each figure is a share of the plain build's speed, by CPU time per request. It is the median of two or three rounds of under a second, on two shared cores under a load of 200 to 700. Single rounds differ by about 0.1, so only the direction is established. Nobody has timed this on a quiet machine.

| Server | Dormant | Signatures, one at a time | Always alert | Quiet |
|---|---|---|---|---|
| nginx | 0.83 to 0.86 | 4 | 0.47 to 0.52 | 0.53 to 0.59 |
| nginx, with a signature that keeps it alert | | 1 | 0.41 | 0.43 |
| Redis, from an earlier build of this design | 0.89 to 0.98 | 5 | 0.64 to 0.73 | 0.65 to 0.78 |
| HAProxy | 0.79 to 0.89 | 1 | 0.34 | 0.39 |
| PostgreSQL | 0.72 to 0.73 | 1 | 0.34 | 0.40 |
| PHP, which stayed alert, before the rule for arrays that are never lent | 0.84 to 0.89 | 1 | 0.27 | 0.27 |

So a quiet server is far from the goal of dormant speed.

`examples/run first-hit nginx --variants 60` gave the same counts for the usual build and one with `-fcordon-always-alert`. Each stopped 59 variants, of which 30 ran on, ended no process, and gave bystanders no wrong or lost reply. 48 of the variants met a quiet server. `contain nginx --seconds 5` passed too: 5,000 attacks ended no process, and all 250,000 replies to bystanders were right. Neither has been run on another server.

## What each change gave

A tracer stepped through 200,000 to 400,000 instructions of the benchmark's mix. That is only 4 to 23 requests, so a count may be a sixth off. A repeated string instruction counts once.

| Instructions a request, and lines of code touched | Plain | Dormant | Quiet | Alert |
|---|---|---|---|---|
| nginx, `long-password` | 25,000, 1,100 | 36,000, 1,470 | 66,000, 2,260 | 100,000, 3,240 |
| Redis, `long-float` | 8,700, 810 | | 33,000, 1,560 | |

So dropping the checks saves about half of what arming adds to nginx. Of what is left, 12,000 instructions are the log's inline code and 17,000 are in the runtime: 3,500 save ranges, 3,400 put variables on record, and 2,000 follow returns. In Redis 6,000 go to atomic counters, since its idle threads might see them.

| Change | Gain | Kept |
|---|---|---|
| Test inline before a tail call, and make the usual cases of sightings and of allocation shorter | Not measured apart. They touch about 2,500 instructions a request in each server | Yes |
| Compile resumed copies with no loop for size, and log their stores by a call | 7% of those copies, which is 1.4% of nginx | No |

## What stands in the way

1. **The log.** Even with nothing else left, an earlier experiment bounded this design at 0.71 for nginx and 0.84 for Redis. More needs another way to undo, such as a forked standby that replays its input.
2. **The runtime's share is flat.** No function has over a tenth of it, but for pools' stand-ins. The next gains are to skip sightings while all other threads sleep, and to find a caller's variables from its frame, only when a named site needs them.
3. **A busy named object.** Then the server is alert, and `cordon status` names the signature.

## A second try at dropping the log

A rewind needs the memory as it was at the read. That can come only from a log, or from an earlier snapshot and a second run of all that followed it. We looked at both again, and kept the log.

**A checkpoint where the request first comes near** was only reasoned about, since it is the [first design's](#the-first-design-which-kept-no-log) rule for sites. From there a block can be enlarged, or its allocation failed, but the read cannot fail. So a length of -1, an older object and a null pointer end the process, as 29 of 72 attacks did in that trial.

**A forked standby** would run the recorded calls again, at the alert level, once a request came near. We built only what it must pay while nothing is near: a fork at intervals, and a copy of each read and wait. That is in the history, as "Try the least cost of undo by a forked standby". It was preloaded into dormant servers, so these are upper bounds.

| Share of the plain build's speed, by processor time | nginx | Redis, with 35 MB |
|---|---|---|
| Dormant | 0.92 | 0.96 to 0.97 |
| A fork after each 0.1 s of work | 0.80 | 0.68 |
| ... each 0.25 s | 0.88 | 0.81 |
| ... each 2 s | 0.90 | 0.92 |
| Most MB with that, and dormant | 110, 46 | 58, 35 |
| Quiet, with the log | 0.68 to 0.71 | 0.70 to 0.82, in the first table |

Each is the median of three rounds of `cordon-server-bench`, on four cores of a busy machine. The servers take turns, so an interval is the work done between forks. We take the cost for faults on pages that the fork shares, and so expect it to grow with a server's busy memory.

So a standby could come within 0.02 to 0.04 of dormant, but only with seconds between forks. We did not build the rest, for these reasons.

- **It covers two of the five servers at most.** No second run can repeat what another thread or process wrote. PostgreSQL and PHP's cache share memory, and HAProxy usually has threads. So do nginx with a shared zone, and Redis once a background thread works. The log would have to stay for them all.
- **Each time that a request comes near, all clients wait** while up to 2 s of work is run again. An attacker can do that with a harmless request, once for each return to plain code.
- **The record must have every call,** including those that the C library and OpenSSL make for themselves. One that it lacks gives the server other memory than its clients were told of.

One kind of signature does go without the log now: [that for unwritten bytes](new-kinds-of-fault.md#unwritten-bytes), which stops no request.

### What is left in the quiet level

A quiet nginx at 10f9e236 took 62,800 instructions a request, a dormant one 35,000 to 37,600, and the plain build 26,200. A tracer stepped through 20 to 40 requests of each.
The runtime has 22,600 of the first: about 7,500 for pools' stand-ins, which a dormant server also pays, 3,300 to save ranges, 3,100 for variables' records and 2,400 to follow returns. But those are 20 to 70 calls each, of 30 to 130 instructions, and we found nothing to take out that would give 0.01.

| Share of a quiet server's samples in `perf` | The kernel | Its copies | The runtime | The runtime's largest part |
|---|---|---|---|---|
| HAProxy | 49% | 28% | 19% | Atomic loads, 2% |
| PostgreSQL | 16% | 67% | 9% | Variables' records, 2% |

So PostgreSQL would be slow even with no runtime. No function of its own has more than 2.2%, which we take for misses of the instruction cache.
In one round of a second on a busy machine, it kept 0.74 dormant and 0.37 quiet. PHP kept 0.85 and 0.43, and did not report itself alert.

## A patched server

A server whose build lacks both halves of every signature is dormant, and records nothing. But a name is a position in a function, so most patches keep the object's.

| Way to end a signature for one build | |
|---|---|
| A new kind of entry in the log, and a table for each build | It breaks promise S9 as written, and 0.3.0 could not follow it |
| A list in `service.toml` | A compiler's cache would not see it |
| **An annotation in the patch, which gives the function's places new names** | Chosen. It is an edit like any other, so `upgrade` replays every known exploit, and signs again those that still work. `upgrade` says which functions to mark |

A slow process writes the key that holds it into its mailbox, and the sidecar takes that out every two seconds. So the report outlasts neither the cause nor the process.

## The first design, which kept no log

This is in the history, at 694dc24a, as `-fcordon-quiet` and `-fcordon-quiet=sites`. "Usual" here is a build that is always alert.

Each function tests a byte of its own, its *gate*, where it used to test one flag. The process has two levels. An *alert* one has every gate open, and is the armed server that we had. A *quiet* one has open gates only in the functions that are *near* a bug. A thread that enters one makes the process alert. So a named site always runs checked.

A signature also covers its object at any other site. So the process becomes quiet only at a wait for events, with no thread near, and after a search has found no named block and no named variable. The search goes a slice at a time, and rests at the block that it found, so nothing is counted at `malloc`.

| What it must handle | How |
|---|---|
| Threads | The level is the process's, and a count of near threads holds it. A thread leaves the count when it waits for events, a condition or a semaphore, and tests its gate again when such a call returns |
| Calls through pointers | They are not followed. The callee's own gate raises the level, in the middle of the request |
| A hook | If its work only calls through a pointer, the caller tests that callee's gate first. So the hook takes its checkpoint, and undoes the command |
| Checked libraries | Each file lists its functions' sites, origins and direct calls, and the runtime joins the lists when it is armed. One file without a list keeps the process alert |
| Whose attack it was | Unknown, so nobody is dropped. The experiment suspected the last reader, which can drop an innocent client for a timer's fault |

There are two rules for what is near.

- **Callers,** which is `--cordon-quiet`: every function with a named site, variable or origin, and all that reach it by direct calls.
- **Sites,** which is `--cordon-quiet=sites`: only a function with a named variable. One with a named site runs checked with no log, and a named origin raises the level just before it allocates.

### Its speed

These are shares of the plain build's speed, by processor time for each request, with one signature. Each is the median of five rounds on two shared cores, at a load of 70 to 170 on 32. Single rounds differ by up to 0.05 for nginx and 0.2 for Redis, so small differences prove nothing. The command was `cordon-server-bench --setups plain,dormant,planted --rivals CALLERS,SITES --rounds 5 --seconds 0.6`.

| Signature | Usual build | Callers | Sites |
|---|---|---|---|
| nginx, dormant | 0.85 | 0.86 | 0.87 |
| `forwarded-separators` | 0.47 | **0.81** | **0.80** |
| `long-entity-tag` | 0.48 | 0.48 | **0.80** |
| `long-password` | 0.47 | 0.47 | **0.80** |
| `long-redirect` | 0.47 | 0.49 | **0.77** |
| `keep-alive-header` | 0.42 | 0.39 | 0.40 |
| Redis, dormant | 0.93 | 0.91 | 0.90 |
| `long-float` | 0.59 | **0.85** | **0.86** |
| `long-transaction` | 0.58 | 0.56 | **0.87** |
| `deleted-consumer` | 0.53 | 0.52 | **0.78** |
| `range-past-end` | 0.55 | 0.51 | 0.54 |
| `stale-name` | 0.52 | 0.48 | 0.52 |

Bold figures are those of a server that stayed quiet: two of the ten bugs under the rule for callers, and seven under that for sites. The aim was to come within 0.03 of dormant, and most are 0.05 to 0.08 short. A quiet server still records its input and takes the armed allocator's path, and we did not measure those apart. Its peak memory is an armed server's, 66 MB for nginx and 47 MB for Redis. The load swamped the p99. We did not measure drawn names, the 32 signatures, HAProxy, PostgreSQL or PHP.

An earlier rule for sites raised the level on entering any function with a named site or origin. It left nginx alert for `long-password` and `long-redirect`, whose code is inlined into handlers that every request runs. It is in the history, before "Add the rival rule for sites".

### Its first attack

`examples/run first-hit` sent each variant to a fresh server of each build. Each cell has the variants that were stopped, those that ran on, and the processes that ended. Each build leaves about as many unstopped. The generators also give harmless inputs, which this trial does not filter out.

| Bugs | Variants | Usual build, in two runs | Callers | Sites |
|---|---|---|---|---|
| nginx's five | 100 | 98, 51, 0 | 98, 68, 0 | 98, 98, 0 |
| Redis's five | 120 | 111, 15, 1 and 113, 7, 10 | 112, 15, 0 | 113, 32, 3 |
| Four on Redis's busy paths | 72 | 72, 18, 4 and 72, 19, 5 | 72, 19, 5 | 72, 43, **29** |
| Variants that met a quiet server | 292 | 0 | 80 | 200 |

Under the rule for callers, no variant that met a quiet server ended it, and no other client lost a request to one. Its five ends were for the array in the parser, where it is always alert, as the usual build's were. But all 20 attacks on a quiet nginx ran on, of which the usual build undid 17. The rule for sites ends Redis far more often.

The usual build's ends among Redis's five were all for `stale-name`. They were 0 of 24 in three earlier runs, and 1 and 10 in these, at a load of several hundred.

They are no regression. A tester sent the same 24 variants to the usual build and to that of 0.3.0, on two cores, and counted the ends. Only 0.3.0 was a release build.

| Once the detector's attack was signed | 0.3.0 | This version |
|---|---|---|
| No added load | 0 | 0 and 0 |
| 40 busy loops on those cores, and then 80 | 0 and 0 | 0 and 0 |
| The seven other agents were paused, so nothing more could be signed | 8, 9 and 10 | 9, 10, 10, 10 and 9 |

The ends came from the same ten variants in both versions. The detector's attack signs only the use in `decrRefCount`. The third variant first uses the freed name elsewhere, and waits up to 1 s for a second signature. If none comes, that use goes ahead, as the manual says. The signed fault that follows cannot be contained, and the server ends with status 86. In a fleet that signs in time, the second signature protects all later variants too.
So 1 end fits a second signature that was late, and 10 fit one that never came. That is an inference, since we did not have the first runs' logs, and the busy loops gave no end. They did make 0.3.0's wait run out twice, and that server ran on.

Two things are unexplained, in both versions. With the agents paused, three or four variants ended the server after the hook had recovered, with no wait and no `undecided` fault. Beside 80 loops, three or four variants behind a `BLPOP` had no outcome within the 0.5 s that the tester's script waited.

### What we got wrong in it

- **The test of the gate went in before the checks.** They then no longer saw that a function such as `sdsfree` only frees its block, and a use after free ended Redis in 9 of 24 trials, though it was alert throughout. The trial of first attacks found it. The experiment's prototype had an unexplained fault of its own, which we did not track down.
- **Threads stayed near for ever.** Until the first wait every function counted as near, and Redis's background threads never wait for events. So Redis was quiet only if it had been armed after they started.
- **A thread could trust its gate while another was still working the gates out,** and so stay near. The test of idle threads failed in about one run of four.
- **The trial's first version missed the point.** Its attacker's new connection could itself raise the level. Now every client connects first.
- **Gates in unoptimised code** enlarged its frames enough to exhaust the stack of a deep recursion. Such files get none.
