# `cordon host leave` lost a detection that only that host had

Ids: agent-17, agent-18. Fixed.

**How it showed.** A host that was cut off answered a detector with 202. An operator removed it, the command returned 0, and the bug never got a signature.

**Cause.** A 202 meant only that the input was on that host's disk, and no host listens to one that has been removed.

**The first fix (agent-17), since deleted.** The command sent the host a notice, and waited until the host said that its detections were confirmed. For 120 s after a notice the host answered 202 only on a confirmation.
That took two messages and a step of the command, and did nothing for a host that was down or lost its disk (agent-18). We had argued that a stricter answer saves nothing, because the detector runs on the same machine.
That was wrong: a sensor or a fuzzer can be elsewhere, and it drops its copy on a 202.

**Fix.** A host answers 202 only once it has a certificate or a block for each of the input's signatures. After 4 s it syncs the input and answers 429 with `kept`, and goes on submitting it.

| Option | Why, or why not |
|---|---|
| Wait for the certificate (chosen) | It needs no message, since every host gets the certificate anyway. A repeated detection sends and saves nothing |
| Wait for f+1 members' word that they have synced it | It would answer sooner, and while only f+1 members are up. But it needs a new message, f of those may lie, and a storm's detectors never talk to members, so they would need the certificate too |
| Wait for the aggregators' word | Any number of ordinary hosts may lie |

**The wait is back, for what is only kept.** A detector repeats an input after a 429, but nobody repeats what a guard or a server reported by itself, and a captured input cannot be made again.
So `cordon host leave` waits until a reachable host says that it keeps no unconfirmed detection. That is one more flag in `Present`, and no message or notice.
A detection that comes between that answer and the command's entry can still be lost, and is never answered with 202. `leave_takes_detection.py` fails without the wait.

**Test.** `testing/known-bugs/cases/detections/silent_leaver_keeps_detection.py`, and `a_detection_that_only_this_host_has_is_kept_but_not_called_reported`. The simulator checks every `Reported` against the certificates that can exist.

**Cost.** A new bug's detector waits for the confirmation, and certificates are paced at seven a second, so a client that sends one input at a time gets no more than that. `cordon watch` therefore keeps 16 calls open.
A host that is cut off, or whose committee is paused, never answers 202.
