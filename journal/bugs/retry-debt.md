# After a handover with a backlog, a former member's new detection waited

Ids: network-9. Fixed.

**How it showed.** In virtual time, the members held 151 unordered candidates of 60 KB at a handover. A former member's new detection, which needed one timeout,
took 10.67 s, against 0.1 s with no backlog.

**Cause.** It offers all that it has inherited at once. The answers are charged to its budget for retries but never limited, and no timeout fires until that
debt is paid.

**Fix.** A submission that is less than a second old draws on a budget of its own. A former member spreads the first offers of what it has inherited at random, over the time that
sending it all would take, so most offers find that another member has been quicker. The same detection takes 145 ms, and by then the new members have been sent 0.5 GB and not 5 or more.

**Cost.** A host may retry at twice the rate. A large inherited candidate that only one former member has is offered later: by up to 15 ms for each 60 KB that it inherited.

**Test.** `an_inherited_backlog_does_not_stop_the_timeouts_of_a_new_detection`, in `crates/protocol/host/tests/host/admission/backlogs.rs`.
