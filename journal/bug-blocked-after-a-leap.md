# A legitimate request is blocked if the leap of years makes it trip a confirmed bug

Ids: sandbox-21. Open.

**How it showed.** A program counted some requests in a table, by the days since its start-up. An exploit that gave the index itself had a signature.
A legitimate request that used the table then matched that signature, although it is clean on any server that has run for under a year.

**Cause.** Start-up runs in 2023, and [the guard's replay at the present time](bug-silent-other-path.md). A fault that needs that leap is never reported, but it does match a signature that its object already has.
It is [excused](bug-date-excuses-an-exploit.md) only if a benign request goes as far on the same line.

**What we tried.** Three rules for such a program, each of which calls the request unchecked and does not block it. Each fixed this case, and none gave an exploit a plain `allow`.
But each stopped blocking a variant of a confirmed exploit, which a proxy that fails open would then forward.

| The request is unchecked if its fault | Variants that are no longer blocked |
|---|---|
| Does not occur at the fixed time | One with a fresh timestamp, one behind [an expiry time](bug-exploit-behind-the-clock.md) in 2024, and one whose index is the age of a timestamp that it carries |
| Also occurs 400 days from now | The last two |
| Also goes farther 400 days from now | The last one |

**Why it is open.** If that last variant carries the date of the sandbox's start-up, it computes the same index as the legitimate request at every date. So no choice of dates to replay at can tell them apart.
We kept the block, because an owner can end it by adding the request to `benign/`, and could stop the variant only by failing closed, which refuses the legitimate request too.
The guard would have to run start-up again at the present time, and keep a second snapshot. We did not try that.

**Test.** `a_request_that_trips_a_confirmed_bug_only_after_a_leap_of_years_is_not_blocked` in `crates/sandbox/tests/clock.rs` is expected to fail.
`a_variant_that_needs_the_present_time_is_blocked_even_if_start_up_reads_the_clock` has the three variants, and failed with each rule.
