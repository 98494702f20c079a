# Among many liars, correct hosts missed signatures

Ids: network-5. Partly fixed.

**How it showed.** Of 4,000 hosts in virtual time, 90% passed nothing on and answered each poll with "nothing is new". 45 of 408 correct hosts lacked a new
signature after 2 s, and 3 after two minutes. All said that they were ready. Reconnected hosts stayed behind in the same way.

**Cause.** A host learnt only from its neighbours and from eight polled peers. Only the committee has a bound on its liars, and gossip did not turn to it.

**Fix.** Each host [probes the committee](bug-cut-off-host-allows.md) and pulls what the answers show, which catches it up after a cut. That alone was late when it probed several
traitors in a row. So f+1 members now also send each host a `Have`, from 0.3 to 0.8 s after a new signature or a handover (`gossip/src/sweep.rs`).

**Test.** `crates/protocol/host/tests/host/quiet_liars.rs`. What remains is expected to fail, in `known_bugs/greedy_liars.rs` beside it.

**Cost.** Each host gets f+1 more small datagrams for an outbreak. By calculation, each of 31 members sends 14,200 at 40,000 hosts, and at most 28,400 a second however many
[outbreaks](bug-stream-draws-pulls.md) there are. That has not been measured at that size. After a handover, old and new members alike must first derive most of those link keys, which by
calculation takes about a second, so that sweep is slower.

**What remains.** A member limits the pages and the large certificates that it sends to ordinary hosts. They share one account, whose reserve has room for 64 hosts at most, so liars that keep asking can crowd out a host that has no correct neighbour.
In virtual time, every page was charged as 9 ms of reading, which is [the slowest that has been measured](bug-costly-pulls.md), and each member got 1,000 requests a second. A host that had missed ten blocks caught up in 1.6 s if one liar sent those,
and in 3.1 s if 32 did. With 100 it had not caught up after 20 s, and with 300 it took 7.2 s. The time depends on luck, and at other rates 100 or 300 liars made it 1.3 to 6 s. With a short log that cost nothing to read, 300 liars caused no delay.
The host does not call itself ready at the deadline. No fix has been tried, and nor has the case of large certificates.
