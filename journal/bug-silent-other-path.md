# An exploit passed as clean where the sandbox silently took another path

Ids: sandbox-4. Partly fixed.

**How it showed.** Seven variants of a confirmed bug got a plain `allow`. Each first went through something that the sandbox did differently: the date, `tmpfile`, `raise`, a class in `fnmatch`, `%1$s`, a test of the stack's depth, or a `longjmp` to a later `setjmp`. [Redis had the same weakness](bug-exploit-behind-the-clock.md).

**Cause.** The clock stood at 14 November 2023, and the other differences were not noticed.

**Fix.** The guard's replay starts at the host's present time. The distance between two stack variables is now their real one. `fnmatch` and `printf` [were completed](bug-library-unlike-glibc.md). `tmpfile`, `raise` and that `longjmp` end the replay as unchecked.

**Still open.** Replays that confirm a bug keep the fixed date, because all hosts must agree. So an exploit that needs the present date cannot get a signature by itself; the remedy is to carry a checked time with the evidence. That has not been built, because it is not yet known to be safe.
If any time is accepted, a liar can choose a date on which a correct program faults, such as one after 2038. If each host checks the time against its own clock, a liar can choose one at the edge, so that correct hosts disagree and take each other for liars.

**Test.** `the_guard_blocks_a_variant_that_carries_the_present_time` in `crates/sandbox/tests/clock.rs`, and the library's and the machine's cases in `fidelity.rs`. The open part is an expected failure in `clock.rs`: `an_exploit_that_needs_the_present_time_can_be_confirmed`.

**Cost.** A guard's verdict can depend on its host's clock. It replays a faulting request that read the clock once more at the fixed date, and reports only what that finds. A program sees its calendar leap from 2023 to the present between start-up and a request.
