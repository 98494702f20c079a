# Only 40 bugs of a host were counted

Ids: clients-16. Partly fixed.

An independent test of the clients and connectors found it. Of 60 bugs in a second, `cordon events` printed 40 detections, and a dashboard that started later counted too few blocks.

**Cause.** A host gave only its 40 latest counts.

**Fix.** It gives up to 1,000 that have risen in the last 30 s, which mends the events. A dashboard that starts later still misses older counts beyond 40. That needs a message that asks for a page of them.

**Test.** The two tests in `crates/daemon/agent/src/monitoring/event_log.rs`, of which one is expected to fail.
