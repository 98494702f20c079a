# Liars can keep news from a host that no flood reaches

Ids: network-40, network-41. Open.

Both came in with [the pulse](pulse.md), since a host that gets pulses on time asks nobody. Both need a host whose neighbours are all dead or lying. Their tests are in
`crates/protocol/host/tests/host/known_bugs/withheld_news.rs`, in virtual time.

## network-40: f traitors and one member that is cut off

**How it shows.** One correct member reaches only the traitors, and goes on sealing beats with its old height. With theirs, those make true and recent pulses. Traitors may push to any host.
A host that reaches all the other members then says that it is ready, and gives a plain `allow` to a confirmed exploit. Among 2,000 hosts of which 95% were silent, that still held after 20 s, when the test stops.

**Cause.** f+1 beats show only that one correct member had no more. The probes had that limit too, but only for hosts on that member's side of the cut: any other host chose whom to ask, and the members' sweep told it.

| Option, none of them tried | What it would cost |
|---|---|
| A beat says whether its member has lately heard 2f+1 beats. A pulse with a beat that says no gives a lease, but does not stop the polls | One bit. Members that hear 2f+1 include a correct member of every quorum. Traitors could set the bit, and make hosts spend their budget |
| Each host polls one member every few seconds, whatever it gets | A member's load grows with the fleet again, and the deadline is still missed |
| Pulses of 2f+1 beats | A committee without a quorum would isolate the fleet |

## network-41: liars use up a host's polls

**How it shows.** The liars pass on each pulse just after the host has begun to poll for it, and stop at the outbreak. With 200 correct hosts among 20,000 and ten silent traitors, the last host enforced 1.27 s after the first.
The deadline leaves 1 s for that, and the control keeps it.

**Cause.** A late pulse starts a burst of polls, and the budget refills at four a second. With an empty budget each traitor that the host polls costs it 0.5 s, so the worst case is about 5 s.
Any fixed budget can be spent in this way. A host that kept its last helpful member across flooded pulses would spend less, which was not tried.
