# Attacking the vouchers, the tree and the fetcher

Someone who wrote none of it read what had changed since [the first attacks](attacking-the-new-protocol.md), swept fresh seeds, and tried each suspicion in the simulator.
No fork and no false signature was found. Each of these four failed before its fix.

| Attack | Before | Test in `testing/sim` |
|---|---|---|
| Traitors keep a voucher secret for a term, and show it to the next nominees. The sitting committee then confirms that bug while it is locked on the handover | The nominees said that they held a voucher, and it lapsed at the handover. With the old members down, a signature that every host enforced was still not in the log after 30 s | `old_voucher.rs` |
| The same, but the members get the old voucher too | They did not confirm a true outbreak of that bug while the handover was undecided | The same |
| Traitors keep an input staged at f+1 members, which the others cannot reproduce. A lone detector has a sound input for that bug, and its aggregators are silent | Those members ignored its claims, so it never had f+1 leaves to recruit. It took 29 s or more, and now takes 0.56 s at most | `racy_input.rs` |
| No attack: the members' clocks gain 2.4 s while a host is cut off (seed 23000000104) | The host dropped a pulse from the future, and later renewed its lease on an older one | `seeds.rs` |

## Two vouchers for one signature

The cause was that a signature can have two vouchers, which lapse at different times, and `Holds` did not say which it meant.

| Option | Why not |
|---|---|
| Nominees refuse old vouchers | A member that has sealed a list on one then waits for its copies for ever |
| `Holds` names the voucher's epoch | A certificate can mix both kinds of seal. Its only signer among the handover's may have the old voucher |
| Vouchers stand for two handovers | The same fault comes a term later, and every host needs a third committee |
| An old voucher is good only for the log | Chosen. It also removes the rule that held such a signature back while there were nominees |

A new member stages an inherited candidate again, so the signature gets a fresh voucher in one more sync and trip. If too few can do that, as when a reporter has taken a seat, the signature waits for the first block.
The members that inherited it attest nothing until then. Traitors who [hold up the log](../bugs/split-rounds.md) can therefore use up part of every host's lease, once for each handover.
In 100 seeds of `cordon-sim handover` the worst confirmation took 329 ms both before and after.

**What failed.** Lists used to carry an inherited signature to the members that lacked it. In seed 542801133 two members had one, and had restarted, so their first prevotes were for nothing. The committee never became ready.
Members now name such signatures in their heartbeats. The models have one voucher for each signature, so only the simulator checks these rules.

## A clock that is known to be wrong

Remembering each early pulse covered only a second copy of that pulse. A true pulse from the future now stops all renewals until f+1 members have told their clocks again.
A host that has seen no such pulse can still be misled, as [the threat model](../../docs/threat-model.md#the-network) says.

## A leave from one member

Staged members could have answered `Recruit` once their candidate was stuck. But under overload every candidate looks stuck, and liars can fill those members' tallies. So a submitter instead takes one member's leave from its second claim on.
The price is that one traitor can set a storm's detectors to gather reports, if that storm has stayed unconfirmed for over a second. [One delay remains](../bugs/lying-aggregators-and-more.md).

## These held, by reading

- Suspects change only what is proposed, and a late round has none.
- An abstainer seals the outgoing committee's digest, so one correct abstainer makes every voucher in that quorum true.
- A parent that passes on pulses and withholds blocks is worked round, since the host cannot accept those pulses, and grafts.
- The fetcher's requests, late answers and peers are each bounded, and a slow liar holds a chunk for 4 s at most.
- A peer's new address must echo a challenge, and the log's address is always sent to as well.

## A third reading

Another reader attacked those fixes, the single copy of a large input, the start that skips evidence, the saved lead of the clock, and the greetings. No fork and no false signature was found. Both tests failed before their fixes.

| Attack | Before | Fix | Test |
|---|---|---|---|
| Traitors keep many vouchers secret for a term, and show one member another every 50 ms | It refused every handover that lacked the newest, even a correct leader's, for as long as they lasted | Only a voucher with which a member took its seat holds up a handover. The safety argument needs no other | `old_voucher.rs` |
| None: a member that is leaving detects a bug, and loses its seat before that is confirmed (seed 30613400092) | It answered `kept`, and the detection went with it. `cordon host leave` waits for such detections only before its command | It answers plain busy, and still submits the input | The host's `detections.rs` |

One seed of the earlier sweep [still fails](../bugs/island.md).

**Planted bugs.** All 57 were compiled into one program, with a switch for each, since a build for each was too slow on a busy machine. Random seeds found 43, and scripted tests 13.
No test that we tried found `latest-wal-records-only`: the script that used to now passes with it. It now has a direct test, in the host's `saved_records.rs`.
