# A legitimate request was blocked if the leap of years made it trip a confirmed bug

Ids: sandbox-21. Fixed.

The twin is gone, and [its case now passes](../runs/ported-cases.md). The rest of this file describes the time before that.

**How it showed.** A program counted some requests in a table, by the days since its start-up. An exploit that gave the index itself had a signature.
A legitimate request that used the table then matched that signature, although it is clean on any server that has run for under a year.

**Cause.** Start-up runs in 2023, and [the guard's replay at the present time](silent-other-path.md). A fault that needs that leap is never reported, but it did match a signature that its object already has.
It was [excused](date-excuses-an-exploit.md) only if a benign request goes as far on the same line.

**What we tried first.** Three rules for such a program, each of which calls the request unchecked and does not block it. Each fixed this case, and none gave an exploit a plain `allow`.
But each stopped blocking a variant of a confirmed exploit, which a proxy that fails open would then forward.

| The request is unchecked if its fault | Variants that are no longer blocked |
|---|---|
| Does not occur at the fixed time | One with a fresh timestamp, one behind [an expiry time](exploit-behind-the-clock.md) in 2024, and one whose index is the age of a timestamp that it carries |
| Also occurs 400 days from now | The last two |
| Also goes farther 400 days from now | The last one |

If that last variant carries the date of the sandbox's start-up, it computes the same index as the legitimate request at every date. So no choice of dates to replay at can tell them apart. Only the date of start-up can.

**Fix.** If start-up reads the clock, a host runs it again when it first loads the module, at the time of that load, and caches a second snapshot.
A request whose faults need the present time is replayed from there too. A fault that occurs neither there nor at the fixed time matches no signature, and the request is unchecked. If that start-up or that replay does not finish, the fault still matches.
The snapshot differs between machines, so it is never used to confirm a bug. It is made at the load, because a start-up can take seconds, and a variant must not wait for it.

**Test.** In `crates/sandbox/tests/clock.rs`: `a_request_that_trips_a_confirmed_bug_only_after_a_leap_of_years_is_not_blocked` and `a_fault_that_comes_of_the_leap_is_excused_whatever_its_extent_and_excuses_no_other`.
`a_variant_that_needs_the_present_time_is_blocked_even_if_start_up_reads_the_clock` has the three variants, which are still blocked.
The open part is an expected failure in `testing/known-bugs/cases/sandbox/blocked_after_restart_of_server.py`.

**Cost.** One more start-up and one more snapshot on each machine, for such a service. nginx and Redis are such services. A request whose faults need the present time takes two more replays.
The guard takes a server to have run since its machine first loaded the module. A variant that works only on a server that has run for longer [is unchecked](exploit-for-an-older-server.md), where it was blocked.
Hosts that loaded it at different times can therefore give different verdicts, and `cordon explain` goes by the operator's own cache.
For nginx with 300 sites the snapshot is 69 MB of a cache of 290 MB, and making it took 0.6 to 0.9 s, once on each machine. A restart with a full cache was ready in 0.2 s.
A start-up that never ends at the present date delays the first load until its budget is spent. That took 37 s on a busy machine.

**Still open.** The leap grows again from the day of that load, and the guard does not know when its server was restarted. With a table of 30 days, a host blocked the legitimate request 40 days later.
A snapshot that was made under a wrong clock is also kept after the clock is corrected. With a clock 400 days ahead, the program then saw time run backwards, and the request was blocked.
Renewing the snapshot would shorten the leap, and leave more variants unchecked. A full fix needs the server's own time of start-up, which the guard is not told. We did not try that.
