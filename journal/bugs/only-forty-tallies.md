# Only 40 bugs of a host were counted

Ids: clients-16. Fixed.

An independent test of the clients and connectors found it. Of 60 bugs in a second, `cordon events` printed 40 detections, and a dashboard that started later counted too few blocks.

**Cause.** A host gave only its 40 latest counts.

**Fix.** It gives up to 1,000 that have risen in the last 30 s, which mends the events. If a host's first answer has 40, the rest are read a page at a time, by `WantTallies`. That also keeps `cordon events` from printing an old total as new when it next rises.

**Test.** The two tests in `crates/daemon/agent/src/monitoring/event_log.rs`, and `old_counts_beyond_the_first_answer_are_read_once` in `crates/tools/operator/src/monitoring/activity.rs`.
