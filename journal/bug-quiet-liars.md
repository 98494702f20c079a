# Among many liars, correct hosts missed signatures

Ids: network-5. Fixed.

**How it showed.** Of 4,000 hosts in virtual time, 90% passed nothing on and answered each poll with "nothing is new". 45 of 408 correct hosts lacked a new
signature after 2 s, and 3 after two minutes. All said that they were ready. Reconnected hosts stayed behind in the same way.

**Cause.** A host learnt only from its neighbours and from eight polled peers. Only the committee has a bound on its liars, and gossip did not turn to it.

**Fix.** Each host [probes the committee](bug-cut-off-host-allows.md) and pulls what the answers show, which catches it up after a cut. That alone was late when it probed several
traitors in a row. So f+1 members now also send each host a `Have`, from 0.3 to 0.8 s after a new signature or a handover (`gossip/src/sweep.rs`).

**Test.** `crates/protocol/host/tests/host/quiet_liars.rs`.

**Cost.** Each host gets f+1 more small datagrams for an outbreak. By calculation, each of 31 members sends 14,200 at 40,000 hosts, and at most 28,400 a second however many
[outbreaks](bug-stream-draws-pulls.md) there are. That has not been measured at that size. After a handover, old and new members alike must first derive most of those link keys, which by
calculation takes about a second, so that sweep is slower.

**What remains.** A member limits the pages and the large certificates that it sends to ordinary hosts. Over 64 liars that keep asking for them can crowd out a host that has no correct neighbour.
That host stops calling itself ready. This was read from the code, and not tried.
