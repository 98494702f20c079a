# A member that heard nobody kept its seat

Ids: core-18. Fixed.

An independent test of the operator's tools found it.

**How it showed.** A firewall dropped a member's incoming datagrams. It was still seated after 15 times `replace_after`, and one more failure stopped confirmation.

**Cause.** Its heartbeats still went out, and the others asked only when they had last heard it.

**Fix.** A member that has heard no other for `replace_after` resigns. The others follow only after 1.5 s of such heartbeats, so the end of a partition unseats nobody.

**Tests.** The simulator's `a_member_that_hears_nobody_is_replaced` and `a_member_keeps_its_seat_through_a_short_failure_or_a_long_partition`.
