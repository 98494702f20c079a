# `cordon host leave` lost a detection that only that host had

Ids: agent-17. Fixed. Ids: agent-18. Open.

**How it showed.** A host that was cut off answered a detector with 202. An operator removed it, the command returned 0, and the bug never got a signature.

**Cause.** A 202 can mean only that the input is on that host's disk, and no host listens to one that has been removed.

**Fix.** The command first sends the host a notice, until the host says that all its detections are confirmed. From the first notice on, the host answers 202 only for a signature that
is confirmed, so no detection slips in between. `--now` and `--force` skip the wait. A host that restarts between its last answer and its removal has forgotten the notice.

**Test.** `testing/known-bugs/cases/leave_takes_detection.py`, and `after_an_operator_s_notice_a_host_s_own_disk_makes_no_detection_safe`.

**Cost.** Two new messages, and a round trip for each removal, or three timeouts for a dead host. A compromised host can make a plain `leave` fail after 90 s, so use `--now` after a break-in.
For 120 s after a notice, the host's detectors can get 429 where they would get 202. Their inputs are still submitted.

**What stays open (agent-18).** A host that is down or out of the operator's reach cannot be asked. No fix can save the detection: the host could reach nobody, so its disk has the only copy, a dead host must be removable,
and a removed host must not be heard, since it may be compromised.

Only the answer could change. A host could always answer 429 until the signature is confirmed, as it does after a notice. That was not built, because it saves nothing: the detector runs on the same machine, and is removed with it.
It would also take the 202 from every host that is cut off, and from all hosts while the committee is paused, although they keep the input and get it confirmed later.

The command warns, and another host can be started on that disk, as [the guide](../docs/operating.md#hosts-and-keys) says.
`silent_leaver_keeps_detection.py` is expected to fail, and its control tries that remedy.
