# A host on another, longer log was ready

Ids: core-6. Fixed.

An independent test of the core found it.

**How it showed.** Operators gave up the end of the log while one host that had it was down. It returned, was ready, and allowed each new exploit. The status counted it as protected.

**Cause.** Beats and attestations give only heights, and the status ignored each host's head.

**Fix.** A host that starts, or whose lease ends, gets a lease only once its log grows or the committee shows one as long. If it has seen a shorter log or another head, it asks the members for their heads, and f+1 that differ end its lease. `cordon status` lists it under `other log`.
A host that was cut off throughout, never restarted, and returns at exactly the fleet's height is named by the status, but stays ready until the next block. Only a head in each beat would show that, and it would change the wire.

**Test.** `crates/protocol/host/tests/host/other_logs.rs`.
