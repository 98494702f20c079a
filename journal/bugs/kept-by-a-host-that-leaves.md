# A detection that is kept just before its host leaves is lost

Ids: K24. Partly fixed.

A review of the limits in the manual and the journal listed it.

**How it shows.** A detection comes after the wait of `cordon host leave` and before its entry, or the host is cut off throughout. The host answers `kept`, and nobody listens to it afterwards.
Two other gaps stand with it, and have no test. Evidence of the last seconds is lost if its signers lose their disks in turn. Lost evidence of a revoked entry or a retired build is neither restored nor reported.

**Cause.** An ordinary host is removed by one entry, with no state of leaving in between.

**Fix.** The last question of the wait is the new message `Leaving`. The host answers it as before, and from that step on answers `busy` in place of `kept`, for twice the command's lifetime and at most an hour. It still saves and submits each input, and answers 202 on a confirmation. So whatever it called kept is confirmed before the command is sealed. The log has no new rule. The host answers only once it has synced the notice, so that neither a restart nor a power cut ends it.

**Cost.** One more round trip. After a draft, or a command that fails, the host does not answer `kept` for a minute. An older agent drops the message, and one with a slow or failed disk does not answer it, so the command waits for three questions, warns, and goes on.

**What is left.** A host that the operator cannot reach gets no notice, and what it keeps stays on its disk. The command warns of that. The manual now says how a new host takes over that disk and submits its inputs, which needed no change to the code.

No design can do this without the operator. The host cannot tell its own cut from one during which it must keep inputs, and a server's or a guard's report has no other owner. The operator cannot tell it from a dead host, which must be removable. Once it is removed, the fleet promises never to listen to it again, and soon forgets its key.

Of the two gaps in evidence, `status --wait` now [waits for every copy](wait-ignores-ordinary-hosts.md). An operator who does not wait can still empty every signer's disk first. The second gap was not tried, and only `cordon audit` reports it.

**Tests.** The cases `detections/kept_just_before_leaving.py` and `kept_by_a_removed_host.py`, `a_notice_of_removal_outlasts_a_restart`, `a_notice_of_removal_is_answered_only_once_it_is_synced`, and `only_an_operators_notice_of_removal_stops_a_host_from_keeping_and_only_for_its_time`. The simulator's expected failure `a_detection_that_is_kept_just_before_its_host_leaves_reaches_the_log` shows a host that is cut off throughout.
