# A retired committee could make a wiped host ready on a stale log

Ids: none. Fixed.

**How it showed.** The holders of the first committee's keys gave a wiped host a freshness certificate for height 0, and then the true log as far as its anchor's block.
The host became ready, although it had not heard from any later committee. A wiped member of the first committee did the same on its former colleagues' answers, if it had lost its high-water mark.

**Cause.** A host below its anchor did not act on its recovery query, but it did conclude it, and nothing sets that conclusion back. [The fix for false blocks](false-log-below-anchor.md) left this as it was.

**Fix.** A host takes no freshness certificate, and is not sure of its log, while that log ends in a committee from before its anchor's.

**Tests.** `a_retired_committees_freshness_certificate_does_not_count_once_the_anchor_is_passed` and `a_retired_committees_answers_make_none_of_its_members_ready`, in
`crates/protocol/host/tests/host/transfer/false_logs.rs`. Both fail without the fix.

**Cost.** None among correct hosts, since a retired committee that is correct attests nothing.
