# The loss of over f disks can fork the log, or strand a confirmed signature

Ids: K36. Open.

A review of the limits in the manual and the journal listed it.

**How it shows.** If every copy of a candidate is lost before its block, hosts enforce a signature that the log never gets, and that cannot be revoked. If over f members lose their data and their notes during a block, two blocks can be certified.

**Cause.** Nothing that the members have left shows what they sealed.

**Why it is open.** The fork cannot be prevented: such members cannot tell it from a height at which they never voted, so they must either vote or stop for good. The stranded signature could be fixed, by ordering it on its certificate alone. That would put an entry with no evidence in the log, which is a new rule, and there was no time to try it.

**The argument, checked.** It holds for the fork, by reasoning: a member with no data and no notes is in the state of one that has never voted. It does not cover the stranded signature. Ordering that without evidence would break the promise that each entry can be replayed, but a `Bar` needs no evidence, and may be the way to revoke it. That was not tried.

**Test.** The simulator's expected failure `a_confirmed_signature_reaches_the_log_after_every_copy_of_its_candidate_is_lost`.
