# The waiting lines let four liars use up a member's reserve

Ids: network-32. Fixed.

**How it showed.** In virtual time, four liars asked a member for slow pages while a correct host asked it for a module ten times a second. The member granted 14 of 200 requests,
against 190 before it had [waiting lines](quiet-liars.md). Requests for a state transfer or for evidence pass the same check.

**Cause.** The reserve gives out half of the shared account's rate, and the other half paid its debt off. The lines took that half, so the debt stayed at its limit and the reserve was always empty.

**Fix.** The lines' answers are no longer charged to the account. While a line is paying for one, every other answer to an ordinary host costs double (`host/src/serving/mod.rs`). Under a steady flood the member's total is the same, and it grants 182 of the 200.

**Test.** `the_waiting_lines_leave_the_reserve_to_a_host_that_asks_for_a_module`, in `crates/protocol/host/tests/host/greedy_liars.rs`.

**Cost.** Requests that do not wait in line still have only half the rate while a line is busy. Among 30 liars the member grants 26 of 200, against 64 before it had lines, and none before this fix.

Liars who time their other requests for the moments at which no line is paying can draw up to one and a half times the rate. That is calculated, and has not been tested.
