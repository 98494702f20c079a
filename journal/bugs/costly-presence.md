# One host could keep a member with a backlog busy saying how it is

Ids: network-27. Fixed.

**How it showed.** A member had 4,096 signatures that were confirmed and not yet in the log. Each `RecoveryQuery` then took it 1.3 ms in a development build, against 2 µs with no backlog.
Any host may send those, and nothing limited them. By calculation, under a thousand small packets a second would have taken all of the member's time, just when it had to order that backlog.

**Cause.** The answer counts the signatures whose candidates the member lacks, and looks at each to do so. A request for a freshness certificate gets the same answer, and so does an operator's `WantSealedPresence`.

**Fix.** With a backlog of over 64 signatures, those answers are charged to the asker, in accounts of their own. Ordinary hosts together get an eighth of a member's time, and members and operators another.

**Cost.** While there is such a backlog, a host that asks too often, or one of thousands that ask at once, must ask again.

**Test.** `one_host_cannot_keep_a_member_with_a_backlog_busy_saying_how_it_is`, in `crates/protocol/host/tests/host/stampedes.rs`.
