# Among many liars, correct hosts miss signatures

Ids: network-5. Open.

**How it shows.** Of 4,000 hosts in virtual time, 90% passed nothing on and answered each poll with "nothing is new". 45 of 408 correct hosts lacked a new
signature after 2 s, and 3 after two minutes. All said that they were ready. Reconnected hosts stayed behind in the same way.

**Cause.** A host learns from its neighbours and from eight polled peers, and replaces one of those every 17 s. Only the committee has a bound on its liars, and
gossip does not turn to it.

**What is fixed.** Each host now [probes one member a second](bug-cut-off-host-allows.md), and pulls what the answer shows. With a correct committee every host is on time, and
a reconnected host catches up in 5 s even if f members lie. A host that probes two or three traitors in a row is still late for a new signature, by a second for each.

**The fix to try.** Have f+1 members send each certificate straight to each host, after the flood.

**Test.** The tests in `crates/protocol/host/tests/host/known_bugs/quiet_liars.rs`.
