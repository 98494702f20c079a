# A quiet level for armed servers

With `--cordon-quiet`, an armed server runs plain code until a thread nears a signed bug, and only then checks and logs. Where traffic avoids the bug, it keeps nearly its dormant speed. The option is off, because the first attack then meets a server with no undo log.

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

Figures follow in the next change to this entry.

## What we got wrong

- **The test of the gate went in before the checks.** They then no longer saw that a function such as `sdsfree` only frees its block, and a use after free ended Redis in 9 of 24 trials, though it was alert throughout. The trial of first attacks found it. The experiment's prototype had an unexplained fault of its own, which we did not track down.
- **Threads stayed near for ever.** Until the first wait every function counted as near, and Redis's background threads never wait for events. So Redis was quiet only if it had been armed after they started.
- **The trial's first version missed the point.** Its attacker's new connection could itself raise the level. Now every client connects first.
- **Gates in unoptimised code** enlarged its frames enough to exhaust the stack of a deep recursion. Such files get none.

## What stands in the way of turning it on

1. **A proof that no first attack ends a process.** A call through a pointer in the middle of a request raises the level too late for the checkpoint at the read. Clang's types for control-flow integrity could carry nearness through such calls, and stop only at an event loop and at a hook, where a checkpoint begins anyway. That should keep Redis's gain, and would probably leave nginx none.
2. **Gates cost an alert server a little,** and make the program 4 to 6% larger.
3. **`cordon status` cannot yet name the signature that keeps a server alert.**

## A patched server

A server whose build lacked both halves of every signature was dormant already, but still recorded its input and counted its locks. It now stops both, and starts again if it loads a library with a named site. If the object's name outlives the patch, the signature still arms the build, as promise S9 demands. `upgrade` cannot yet end it for that build alone.
