# A legitimate request is blocked if the leap of years makes it trip a confirmed bug

Ids: sandbox-21. Open.

**How it showed.** A program counted some requests in a table, by the days since its start-up. An exploit that gave the index itself had a signature.
A legitimate request that used the table then matched that signature, although it is clean on any server that has run for under a year.

**Cause.** Start-up runs in 2023, and [the guard's replay at the present time](bug-silent-other-path.md). A fault that needs that leap is never reported, but it does match a signature that its object already has.
It is [excused](bug-date-excuses-an-exploit.md) only if a benign request goes as far on the same line.

**Why it is open.** No replay from that start-up can tell such a request from an exploit that carries a fresh timestamp: each is clean at the fixed time, and trips the bug at present.
Leaving both unchecked would let an attacker avoid every signature of a server such as Redis, by [an expiry time](bug-exploit-behind-the-clock.md), if its proxy fails open. The guard would have to run start-up again at the present time, and keep a second snapshot. We did not try that.

**Test.** `a_request_that_trips_a_confirmed_bug_only_after_a_leap_of_years_is_not_blocked` in `crates/sandbox/tests/clock.rs` is expected to fail.
