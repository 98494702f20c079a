# A hardened unit killed the sidecar for ever

Ids: clients-15. Fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** Under `SystemCallFilter=~@resources`, as in Debian's unit for Redis, a server started with no warning, and never got another signature or revocation. Over 1,000 processes and threads started each second.

**Cause.** The sidecar raised its priority with `sched_setattr`, for which the filter kills. Each standby took over at once, and did the same.

**Fix.** A sidecar that is under any seccomp filter leaves its priority alone, and a standby waits 10 ms before it takes over. Trying the call in a child would have kept the priority where a filter allows it, but each start would leave a core dump and an audit record.

**Cost.** Under a filter, which includes most containers, the sidecar runs at the server's own priority. That was not measured.

**Test.** `a_sidecar_follows_its_agent_under_a_filter_that_kills_for_a_change_of_priority`, in `crates/tools/cordon/tests/sidecar`.
