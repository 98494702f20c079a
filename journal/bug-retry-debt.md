# After a handover with a backlog, a former member's new detection waits

Ids: network-9. Open.

**How it shows.** In virtual time, the members held 151 unordered candidates of 60 KB at a handover. A former member's new detection, which needed one timeout,
took 10.67 s, against 0.1 s with no backlog.

**Cause.** It offers all that it has inherited at once. The answers are charged to its budget for retries but never limited, and no timeout fires until that
debt is paid.

**The fix to try.** Let a new submission's first turn ignore the debt, and pace the offers of inherited candidates. Have a member ask only one or two senders
for each signature.

**Test.** `an_inherited_backlog_does_not_stop_the_timeouts_of_a_new_detection`, in `crates/protocol/host/tests/host/known_bugs/confirmation.rs`.
