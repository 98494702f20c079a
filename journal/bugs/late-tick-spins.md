# A late tick made a host with a backlog spin

Ids: network-20. Fixed.

**How it showed.** In virtual time, a host that was cut off with 39 detections, and whose ticks were late, asked for its next tick at a time that had passed. An agent would spin until its budget for retries allowed the next one.

**Cause.** [The second budget](retry-debt.md) brought this in. A timeout was planned for while its submission was fresh. If the tick came after that, the backlog's budget refused it, but the plan stayed.

**Fix.** A tick that finds a submission no longer fresh moves it to the backlog for good.

**Cost.** None.

**Test.** `a_late_tick_does_not_make_a_host_ask_for_ticks_that_do_nothing`, in `crates/protocol/host/tests/host/admission/storms.rs`.
