# The loss of over f disks can fork the log, or strand a confirmed signature

Ids: K36. Partly fixed.

A review of the limits in the manual and the journal listed it.

**How it shows.** If every copy of a candidate is lost before its block, hosts enforce a signature that the log never gets, and that could not be revoked. If over f members lose their data and their notes during a block, two blocks can be certified.

**Cause.** Nothing that the members have left shows what they sealed.

**Fix.** `cordon revoke` waits a minute for the entry, as before. If a quorum then answers, and no member gives the candidate, it gives a `Bar`, which needs no evidence. That lifts the signature everywhere. The log has no new rule.

**What is left.** The stranded signature has no entry until it is detected again, since each entry must have evidence. A bar does not settle it: in the simulator hosts still counted it as unordered, so the committee stays in the state that [the design describes](../decisions/safety-corners.md). Settling it would be a new rule, which 0.2.0 would read differently. The fork cannot be prevented: a member with no data and no notes is in the state of one that has never voted, so it must either vote or stop for good.

**Tests.** The case `disks/stranded_signature.py`. The simulator's expected failure is `a_confirmed_signature_reaches_the_log_after_every_copy_of_its_candidate_is_lost`.
