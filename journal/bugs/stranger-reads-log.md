# A stranger read the log, and made a host that was cut off say that it was ready

Ids: network-4. Fixed.

**How it showed.** A stranger with no key sent junk to a host that was cut off, answered the discovery query that came back, and pulled the log.
The host then called itself ready.

**Cause.** A peer that discovery had found could send any message of gossip or state transfer, requests included. Any message from any peer
also counted as contact with the fleet.

**Fix.** Such a peer may send only answers, which are checked against certificates, and it is served nothing. Readiness no longer depends on
who sends packets: see [the hosts that were cut off](cut-off-host-allows.md).

**Test.** `a_stranger_that_answers_a_search_is_served_nothing` in `crates/tools/cordon/tests/packets.rs`.

**Cost.** None. A searching host still tells a stranger its link key and the height of its log.
