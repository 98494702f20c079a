# A detection that is kept just before its host leaves is lost

Ids: K24. Open.

A review of the limits in the manual and the journal listed it.

**How it shows.** A detection comes after the wait of `cordon host leave` and before its entry, or the host is cut off throughout. The host answers `kept`, and nobody listens to it afterwards.
Two other gaps stand with it, and have no test. Evidence of the last seconds is lost if its signers lose their disks in turn. Lost evidence of a revoked entry or a retired build is neither restored nor reported.

**Cause.** An ordinary host is removed by one entry, with no state of leaving in between.

**What a fix needs.** Such a state is a new rule of the log, and would not help a host that is cut off. The removed host's inputs could instead be handed to the operator. There was no time to try either.

**Test.** The simulator's expected failure `a_detection_that_is_kept_just_before_its_host_leaves_reaches_the_log`.
