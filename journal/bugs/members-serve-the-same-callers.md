# After a power cut, all members served the same hosts first, and waited behind them

Ids: network-23. Fixed.

**How it showed.** 21 of 31 members started in virtual time, and each was asked by 12,000 waiting hosts for a freshness certificate. The last member and the last host had one after 3.9 s.
By calculation that is 13 s at 40,000 hosts. A member answers no probe until it is ready, so the hosts that were served first could lose their lease meanwhile.

**Cause.** Each member took its callers in the order of their ids, 256 to a round, so all members did the same work. Since [network-12](old-member-made-ready.md) a member needs a certificate too,
and its own request stood in that queue.

**Fix.** A member serves itself first. Among the callers that it has served equally often, it begins with those that its seat points to. The members are now ready after 0.3 s, and the last host is served after 1.2 s.

**Test.** `a_fleet_that_has_waited_for_its_committee_is_served_within_two_seconds` in `crates/protocol/host/tests/host/stampedes.rs`. Its ten dead members have adjacent seats, which is the worst case.

**Cost.** None. By calculation that worst case takes about 4 s at 40,000 hosts.
