# Liars could keep news from a host that no flood reaches

Ids: network-40, network-41. Fixed.

Both came in with [the pulse](../decisions/pulse.md), since a host that gets pulses on time asks nobody. Both need a host whose neighbours are all dead or lying. Their tests are in
`crates/protocol/host/tests/host/withheld_news.rs`, in virtual time.

## network-40: f traitors and one member that is cut off

**How it shows.** One correct member reaches only the traitors, and goes on sealing beats with its old height. With theirs, those make true and recent pulses. Traitors may push to any host.
A host that reaches all the other members then says that it is ready, and gives a plain `allow` to a confirmed exploit. Among 2,000 hosts of which 95% were silent, that still held after 20 s, when the test stops.

**Cause.** f+1 beats show only that one correct member had no more. The probes had that limit too, but only for hosts on that member's side of the cut: any other host chose whom to ask, and the members' sweep told it.

| Option | What it would cost |
|---|---|
| A beat says whether its member has lately heard 2f+1 beats. A pulse with a beat that says no gives a lease, but does not stop the polls | **Chosen.** One bit. Members that hear 2f+1 include a correct member of every quorum. Traitors could set the bit, and make hosts spend their budget |
| Each host polls one member every few seconds, whatever it gets | A member's load grows with the fleet again, and the deadline is still missed |
| Pulses of 2f+1 beats | A committee without a quorum would isolate the fleet |

**Fix.** A beat is *firm* if its member has reached what 2f+1 members showed in the last two slots. A firm pulse outranks any other of its slot, so traitors that clear the bit cost a host one more check, and no poll.
The last host now enforces 1.26 s after the first, where it had not after 20 s. That is over the usual second, because the test cuts the member off at the moment of the outbreak, and its next two beats are still firm.
With a window of one slot, one lost datagram would clear the bit whenever f members are down.

A member's first beats are firm on credit. Without that, every start and handover made the fleet spend its polls, and two tests of deadlines failed.

## network-41: liars use up a host's polls

**How it shows.** The liars pass on each pulse just after the host has begun to poll for it, and stop at the outbreak. With 200 correct hosts among 20,000 and ten silent traitors, the last host enforced 1.27 s after the first.
The deadline leaves 1 s for that, and the control keeps it.

**Cause.** A late pulse starts a burst of polls, and the budget refills at four a second. With an empty budget each traitor that the host polls costs it 0.5 s, so the worst case is about 5 s.
Any fixed budget can be spent in this way.

**Fix.** A host first polls its *usual* member, and replaces that one only when it fails to answer in time. Which member answers a burst first no longer matters, since traitors can arrange that.
After f failures at most the usual member is correct, and a late pulse then costs one poll, which is half of what the budget brings in. With pulses 300, 360 and 440 ms late, the last host enforces 925, 420 and 420 ms after the first.

That alone made four tests late, by up to 0.1 s. Two more changes mended them, and were not measured apart.

- The usual member is not the nearest one. It therefore sends its certificate with its answer, which saves a round trip.
- A host that only ever got late pulses had learned to expect them late. It now also times its polls by its usual member's clock. Counting from the age of a polled pulse was tried first, and left 1.1 s, because liars can also push.

**What remains.** Each traitor at the head of a host's private order can cost it one burst, once. A host with five in a row, which is one in 700, could be left short of polls for a few slots.
