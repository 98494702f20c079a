# A quiet level for armed servers

With `--cordon-quiet`, an armed server runs plain code until a thread nears a signed bug, and only then checks and logs. Where traffic avoids the bug, nginx then keeps 0.81 of its plain speed in place of 0.47, and Redis 0.85 in place of 0.59. The option is off, because the first attack then meets a server with no undo log.

## The problem

One signature switched every function to its checked and logged copy, so nginx kept about half of its speed and Redis two thirds, wherever the bug was. An earlier experiment showed that logging alone allows only 0.71 and 0.84, so tuning cannot help.

## The design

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

## Speed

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

## The first attack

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

## What we got wrong

- **The test of the gate went in before the checks.** They then no longer saw that a function such as `sdsfree` only frees its block, and a use after free ended Redis in 9 of 24 trials, though it was alert throughout. The trial of first attacks found it. The experiment's prototype had an unexplained fault of its own, which we did not track down.
- **Threads stayed near for ever.** Until the first wait every function counted as near, and Redis's background threads never wait for events. So Redis was quiet only if it had been armed after they started.
- **A thread could trust its gate while another was still working the gates out,** and so stay near. The test of idle threads failed in about one run of four.
- **The trial's first version missed the point.** Its attacker's new connection could itself raise the level. Now every client connects first.
- **Gates in unoptimised code** enlarged its frames enough to exhaust the stack of a deep recursion. Such files get none.

## What stands in the way of turning it on

1. **A proof that no first attack ends a process.** A call through a pointer in the middle of a request raises the level too late for the checkpoint at the read. Clang's types for control-flow integrity could carry nearness through such calls, and stop only at an event loop and at a hook, where a checkpoint begins anyway. That should keep Redis's gain, and would probably leave nginx none.
2. **Gates cost an alert server up to 0.04,** and make the program 4 to 6% larger.
3. **`cordon status` cannot yet name the signature that keeps a server alert.**

## A patched server

A server whose build lacked both halves of every signature was dormant already, but still recorded its input and counted its locks. It now stops both, and starts again if it loads a library with a named site. If the object's name outlives the patch, the signature still arms the build, as promise S9 demands. `upgrade` cannot yet end it for that build alone.
