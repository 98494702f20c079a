# Members that get too little processor time nearly stop confirming

Ids: outside-7. Partly fixed. It is one part of [that bug](outbreak-behind-backlog.md). [A starved host now does less](../decisions/starvation.md), and [a member's queues are bounded in time](../decisions/queues-bounded-in-time.md), which `admission/recovery.rs` in the host's tests holds to. The figures below are from before both.

**How it shows.** `testing/bench/scale/outside.py` ran 480 hosts on four cores of a busy machine, with 120 detectors for a new bug every 2 s. After the cut that leaves no quorum, outbreaks took up to 45 s to confirm in one run, and 58 s in another.
The last ones waited for 28 and 46 s after the last outbreak had ended. All 36 reached the log, and no safety promise broke.

Such a cut is not needed. Two more runs shared those cores with more work. One logged a single signature between its seconds 24 and 130, and the other was behind from its first outbreak. We did not wait for their end.

**Cause.** The members cannot read as fast as messages come, and their queues are bounded in bytes but not in time. In the second run, the members wrote down their state and their inputs.

| The 25 to 28 live members together | Before the cut | In the stall | In its last 15 s |
|---|---|---|---|
| Cores that their engines got | 0.6 to 0.7 | 0.2 to 0.8 | 0.8 to 1.1 |
| The longest turn in a second, as a median | 0.1 s | 0.9 to 4.7 s | 0.4 to 0.5 s |
| Claims read each second | Under 300 | 1,000 to 8,600 | About 2,000 |
| Replays each second | 140 to 320 | 20 to 90 | 0 to 3 |

1. While a bug is unconfirmed, its detectors claim it, and retry their detections, each of which is replayed again. Later, hosts that have lost their leases ask for freshness certificates, up to 6,600 times a second.
2. That work takes the members' share of the cores. A member's niceness is -20, but hundreds of other threads were ready to run at -10 or -15, and every engine takes its turn at -20.
3. Each socket holds 4 MiB, so the other members' messages wait, and are not dropped. The members fell 20,000 heartbeats behind, which is about 13 s, and read all of them in the end. Each step of a certificate or a block waits in those queues.
4. A heartbeat that waits counts as missing, so at times only a third of the members saw a quorum. Lag counts as 50 ms at most, so they go on repeating their lists and ballots.

**What it is not.** We saw no deadlock. Certificates kept coming, up to 22 s apart. Nor was it the number of bugs, or wasted replays by members: none had over 15 unordered signatures, and the stall outlasted their replays.

**In virtual time.** The branch `stall-trial` gives each member of the host tests' `World` one queue, which it reads at a fixed rate. It has 480 hosts, 19 such outbreaks, and a cut of 9 s through the committee.
Each cell is the worst time to confirm one of the eleven outbreaks that begin after the cut, in one run.

| Messages that a member reads each second | As it is | No message waits over 1 s | No ordinary host's waits over 0.1 s |
|---|---|---|---|
| Any number | 0.07 s | | |
| 800 | 0.1 s | | |
| 600 | 24 s | 3.7 s | 0.5 s |
| 400 | 66 s, and six were unconfirmed at second 90 | 5.1 s | 21 s |

So the protocol recovers at once if the members keep up, and there is a cliff just below that. At 600 and 400 it was already late before the cut. A real member reads the other members' sockets first, which this model leaves out.

**Tried on real processes.** Each ran on the same four cores, where other work came and went, so these are leads and not results. None was kept.

| | The worst time to confirm an outbreak that began after the cut |
|---|---|
| As it is, with 3.4 to 3.5 cores where that was measured | 45 s; 58 s; a third run had logged 20 of 36 when we ended it at second 130 |
| As it is, in a run that got 3.75 cores | 6.5 s, and none under 2.9 s |
| Without c4a691a2, so that leaves wait at -5 and branches at -10 | 2.4 s, and under 1 s from 7 s after the cut, with 3.77 cores |
| A host that has kept a detection for 4 s runs at -5 for 10 s | 6.2 s, in a run that had more live members |
| A socket that has not been empty for 1 s is emptied unread (`stall-trial`) | 12 s; a second run logged nothing for 16 s, and all by second 84 |

Going without c4a691a2 gives up what [it gained](../decisions/full-cores.md) in short bursts. Emptying sockets may keep large inputs from ever arriving at a slow host, which we did not test.

**Not established.** Whether the same cause made outbreaks take 2.6 and 4.0 s [among 40,000 hosts](../runs/forty-thousand-native.md#real-faults-in-a-storm), or explains the [goodput at ten times capacity](../decisions/full-cores.md#ten-times-capacity).
The expected failure of outside-7 shows only a short delay, and `admission/starvation.rs` in the host's tests has the model.
