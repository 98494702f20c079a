# Joining with a token

A new host joins the fleet with a token, which is a key pair whose public half the operators have put in the log, and its join is a log entry that the token and the host have both sealed.
Tokens expire by a vote of 2f+1 committee members, so the log itself needs no clock.
A host that knows no running host's key asks any address who is there, and believes only the log that it then fetches and verifies.

**The problem.** Each join was an operator's command, in a block of its own, with the host's public keys carried by hand and an id copied back. The roster was
the only list of whom to ask, so once the founders had left, a new or wiped host waited for ever. The models were kubeadm's bootstrap tokens and CometBFT's seed nodes.

**Expiry.** The options were reasoned, not measured.

| Option | Why not |
|---|---|
| Each member refuses a join by its own clock | Near the time, one member holds an entry that the others will never accept. Agreement rests on every correct proposal being provable to all |
| A time in each block, as in Tendermint | Members propose without a leader, and their batches must be equal |
| Count terms or blocks | A quiet fleet has none for an hour, and `--expires 10s` would mean nothing |
| **A reconfiguration vote, as for a dead member** | Chosen. It costs one block for each token that runs out, and also frees the token's state |

**How a stranger speaks.** Every datagram was encrypted under a key from the log, and a new host has none there.

| Option | Why not |
|---|---|
| Give each token an id on the link, as operators have | Hundreds of hosts would share one sender's replay window and return address |
| Put hosts' keys in the token and in a file | It does nothing for a host that slept through the replacement of all that it knew, or for a DNS name |
| **One plain query and answer** | Chosen. It needs only an address, is padded so that it amplifies nothing, and serves joiners, wiped hosts, operators and founders alike |

Our first sketch let such an unknown peer speak under the id that it claimed. The operator's tool keeps the answers to its recovery query while it catches up, so 21 made-up ids would later have
counted as a quorum for a stale log. Such peers now get temporary ids. For the same reason `cordon join` does not believe the answer "you are enrolled": it runs the agent's own engine until its own verified log says so.

**Who checks what.** Hosts check the seals on an operator's command themselves, but leave a join's to the members, as they do an acceptance's. Two seals for each of 500 joins would
cost every host as much as fifty certificates, and a committee that could forge a join could seat its own keys anyway. `cordon audit` checks them.

**What else had assumed that nobody leaves.** A departed host kept its place in the gossip rings, so after three replacements of the fleet three neighbours in four would have been holes.
Positions now count only enrolled hosts. Evidence replicas were founders, so an old fleet had none; an archivist now succeeds each one that leaves.

**Removing a member could end the log for good.** A host that has left cannot vote, not even for the handover that replaces it. Our first fix refused a removal
that would leave fewer than 2f+1 members enrolled. Planning the demonstration with ten traitors showed that this was not enough: with f silent, removing *one* correct member is fatal.
The simulator had avoided that situation by removing hosts only in runs without traitors. A member now stays until its seat is filled. When a member is removed after a break-in, that costs a second or two, during which the intruder counts as one of the f.

**Removing hosts could also lose data.** A script can remove every archivist in seconds, before any successor has copied the old blocks, and the same goes for members and evidence.
`cordon host leave` now waits while more than f of either group say that they are copying. That is a courtesy of the command, and no rule of the log: a host that dies does not wait either.

**A defect that joins exposed.** A starting host kept only the lowest freshness certificate that it was given, by height and then by the number of the newest certificate of confirmation. A traitor's could name a lower height and a certificate of confirmation that the traitor never gave out, and the host then
never became ready. One random run in 2,400 found it. The host now keeps each member's freshness certificate, and catching up with any one of them is enough.

**What stays unbounded.** Reports do not include their signers' keys, so checking old evidence takes the identity key of every host that has left: 48 bytes each. Forgetting those keys would let a traitor
pass a true input with false reports to each new evidence replica. We kept them.

**On real processes.** `cordon lab turnover` replaced 200 hosts three times over, with 80 ms between datacenters and ten traitors in the committee, and then had 500 more join at once.
It ran on 12 cores of a machine that other builds kept at a load of 150 to 280, so the times are only a guide. In all three runs every join succeeded, and no promise of safety broke.

| Worst case, in ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Confirmed, of 72 outbreaks during the replacements | 629 | 433 | 349 |
| On the last healthy host | 1,965 | 1,385 | 613 |
| A new host is ready, of 600 | 691 | 490 | 253 |
| A crashed or wiped host is ready, of 252 | 801 | 917 | 766 |
| All of the 500 have joined | 35,872 | 47,953 | 28,988 |
| The outbreak among them: confirmed, and on the last host | 460, **3,275** | **1,203**, **4,668** | 78, 218 |
| One of the 500 is ready, when all are started at once | **6,145** (37 over 5 s) | **8,137** (79) | **7,073** (41) |

Two mistakes of ours were in the first runs. In run 1 each `cordon join` began to compile the modules and then exited; leaving that out cut the CPU time of 500 joins from 51 s to
between 17 and 23. In runs 1 and 2 the joins inherited the lab's raised priority, and kept the hosts from their cores. **The last row is still a miss.** We put it down to 700 processes
on shared cores, since the same start took 253 ms at most in groups of 17, but we had no quiet machine to show that. On a young fleet of 100, the 500 joins took eight blocks and 12 to 23 s.

**In the simulator,** 17,500 further seeds broke nothing to do with joins or operators, and each of the three planted bugs for joins, tokens and draws was caught within the first 250.
Discovery is the agent's, so only the tests on real processes cover it.
