# Checking running servers from outside

The audit runs a real server on every host of a fleet under load, and judges rows S1 to S7 of [the promises](../../docs/promises.md) from what the server's clients get back.
Each reply has a counter's new value, so work that was undone, done twice or left half done shows without a look inside.
Its first runs found five bugs that the engine's own tests had missed.

## The problem, and the options

The engine's tests attack small servers one request at a time, and mostly arm them at the start. Nothing joined threads, forked workers, arming in mid-run, faults of the fleet and live traffic.

| Option | Verdict |
|---|---|
| Use `depot` | It has one thread and four bugs, and a run needs a new bug for each outbreak |
| Use nginx or Redis | They must be fetched, and an attack that rightly passes, after a revocation, would corrupt them |
| Read the agents' counts of blocks | That takes Cordon's word for it |
| **A server of the audit's own** | `tally` has two workers of three threads, private and shared locks, and 128 bugs that reach only padding. Its fleet also meets the older clients, liars and judge |

`servers` and `upgraded` are the parts under load. In the second, 388460d0 founds the fleet, is killed during an outbreak, and has written every old disk. `in_turn` judges no time, and takes about 10 s in CI.

## The runs

Each had 20 hosts and 7 seats on eight cores of a busy machine. The first two shared those cores with other fleets.

| Part, seed | Legitimate requests, attacks | Result |
|---|---|---|
| `servers`, 101 | 51,567, 7,846 | [Workers ended, for three reasons](../bugs/stopped-attack-ends-worker.md), and [servers started unarmed after a reboot](../bugs/unarmed-after-reboot.md) |
| `upgraded`, 102, with those four fixes | 29,881, 4,825 | One worker ended, and one legitimate request was lost with it. One outbreak of 42 took 2.3 s, in a storm of junk. One detection was lost, as below |
| `servers`, 103, with the fifth fix | 68,982, 8,355 | Every row held. 65 outbreaks were confirmed in 0.10 to 0.61 s from the attack, with a median of 0.20 s |
| `upgraded`, 102 again | 47,080, 5,853 | Every row held. Nothing was done about the ended worker or the late outbreak, so either can recur |
| `servers`, 104, at aad4af0f | 67,720, 8,478 | Three workers ended, and nine legitimate requests were lost with them, which breaches B4, S3 and S4. [That stays open](../bugs/stopped-attack-ends-worker.md). Every other row held |

No run showed acknowledged work undone, work half done, or a signature for anything but a planted bug.

**The lost detection.** A revoked attack goes ahead in a live server, but stops a replay, so the minimiser leaves it out. If it came in two packets, only the second went, and the first garbled that client's next request, which held a new bug.
The minimiser now tries once more, without that client's input up to the stop. `in_turn` has this case, and fails without the fix.

**Our own mistakes.** The compiler removed the first version's variants as dead stores. The judge then lacked the variants' own names, and called their true signatures false.
A variant gets one if it meets a server that lacks the first signature. Each must then be revoked by itself.

## The older parts, on the new protocol

| Run, with seed 4311 | Result |
|---|---|
| `full --no-deadlines --cores 7` at 675b475a: 18 minutes on eight shared cores | 74 checks of 76 held. In `31-seats`, at a load of four a core, the hosts were not current within two minutes of the first fault, and then none was ready. That is the symptom of [outside-13](../bugs/backlog-isolates-hosts.md). In two floods, 33 detections got a broken pipe. The likely cause is that the starved recorder took over 50 ms to write to a full API, which may then hang up |
| Twelve parts of `promises` near 41331554: 13 minutes on six | `faults` and `rapid` were late around one shared stall of 1.3 s, by up to 3.2 s to the log. `guard` found that a host with a full disk now answers 202, and [that step was replaced](changed-tests.md). All else held |

## The check of bfabd5dc

With seed 105, on a busy machine, 101 rows held, none broke, and four were not checked. The run still failed, for two faults of the rig.
The judge missed its planted breach of S2, so that row's result is weak. The part `upgraded` did not start, because it was not given the first release's program, which is now fixed.
