# When hosts send what

[The protocol's page](../../docs/protocol.md) says what is valid, and [the reference](../../crates/protocol/README.md) has the messages. A reader of the log needs neither the timings nor the order in which hosts ask each other.
This entry keeps those, as they stood at commit f6e7cf17. Each crate's `limits.rs` or `config.rs` has today's values.

## Gossip

Each host works out its peers from the roster and the epoch (`crates/protocol/gossip/src/overlay.rs`). It checks a
certificate or a block before it passes it on. None of the timings can be configured.

1. **Push.** Members send a new certificate or block to the 16 roots of each datacenter's tree. One host in 16 is a *branch*
   of that tree, and the hosts up to the next branch are its *leaves*. A block that holds only signatures which the branch had seen confirmed goes to them with the next pulse, certificate or other block.
2. **Flood.** Each host sends it at once to those of its 16 near neighbours that have not sent it to this host. Signatures go to only six of them, if the host has them from its parent
   or is a root with leaves, and has asked for or granted no graft in 6 s. A block is not flooded if the host had seen all of it confirmed. For more
   than four blocks, or if any block is [covered](../../docs/protocol.md#cumulative-certificates), the host sends `Have` instead.
3. **Pulse.** [The pulse](#the-pulse) tells a host of anything that the flood did not bring.
   A host whose log is shorter than the height of its newest certificate takes any member's word as a claim to that height.
4. **Poll.** A host that has yet to catch up sends `Poll` to one random peer each second, which answers with `Have`.
5. **Pull.** A host that hears of a greater height or `sequence` [fetches](#fetching) what it lacks.

`Blocks` and a `Certificate` are checked only if they come from a member, the host's parent, a near neighbour or a peer
that the host has asked. A peer that sends a false certificate is ignored for a minute.

### The pulse

The *fleet's clock* counts milliseconds, in *slots* of 500. At the start of each slot, every member that has caught up and would attest its height sends the others a `Beat`: its clock, its height
and the number of its newest certificate, sealed. A member makes a `Pulse` of f+1 beats whose progress it has reached, or a *full* one of 2f+1, in ascending order of seats. The pulse's time is the least of their clocks.
It goes down the tree, from two members for each root. A host *accepts* a pulse, and passes it on, only if it is of a higher rank than its last and the host has every height and certificate in it. Otherwise it pulls from the sender.

**Firm pulses.** A beat's *lag* says that its member has all that 2f+1 members showed so many slots before. A pulse is *firm* if it is full, or has no lag over 2. Its *rank* is twice its slot, plus one if it is firm.
Only a firm pulse gives a lease, or stops the polls. A member makes any other only if it has had no firm one for 1 s, and under 2f+1 members' beats in 2 s.

**Grafts.** A host whose next firm pulse is 140 ms late sends `Graft` to two near neighbours, to four more at 190 ms, and to the other ten at 240 ms. It asks each at most once in 5 s.
For 5 s after a near neighbour's `Graft` or `Pull`, a host pushes its pulses and blocks to that neighbour too.

**Polls for a pulse.** A host whose next firm pulse is 300 ms late sends `WantPulse`. It first asks its *usual* member, which it keeps until that fails to answer in time. It then asks f+1 members, and then random peers and members in turn, 20 ms apart.
An ordinary peer that brought the last pulse is asked before them all. An `Answer` gives each peer each pulse once, and none that the host had held for 1 s at its own last poll. A member sends its newest certificate with it, if the peer lacks that.
It may send 32 such polls at once, and four a second after that.

**The clock.** A member moves its clock forward to what the beats of f+1 members show. If it has heard none after its start, it uses its date. It also follows a date that is under 500 ms ahead.
Every host bounds the fleet's clock from above by the (f+1)th least of the clocks in members' attestations or answers, each counted from when it asked. That bound rises by 100 ppm, and the host asks again when it is 0.5 to 1 s too loose.
A member's clock never exceeds its own bound for long. A pulse that is over 500 ms beyond the bound is dropped.

## Readiness

A host is ready while it is in the fleet, has caught up since it started, has each active build's module, and holds a lease. `Host::lease` alone decides this.

**The lease.** It lasts until 4.5 s after the time of the host's newest firm pulse, less the lag unless that is full, by its bound on the fleet's clock. It lasts for at most 5 s after the pulse arrived.
After that the host says `no_quorum` while other pulses would have given it one, and otherwise `isolated`, whatever other hosts it reaches.
A freshness certificate stands for the first pulses, for 5 s from when the host asked for it.

**Catching up.** A host that starts sends `Ask` to a few members, who answer `Present` at once. Each sends the other members a `Call` with
`callers = H("cordon callers", nonces)`, for up to 256 askers. A member whose own recovery query is over seals a `HeightAttestation`, unless it has precommitted a handover.
The asker gets 2f+1 of those in a `FreshnessCertificate`. It has caught up once it meets these conditions for every seal:

| Field | Condition |
|---|---|
| height | Its log has reached it |
| number | Its newest certificate has reached it. Unless it is 0, its log has reached that certificate's height |
| `unordered`, if present | That certificate gives the same hash, or is a later one |

`unordered` is an `option<digest>`, present if the member enforces a signature of its newest certificate ahead of its log. It is
`H("cordon unordered", list<signature>)` of that certificate's signatures, less those in a block above the certificate's height and not above the member's.
A member that gathers attestations takes none with a hash for its newest certificate once its own log has all of that certificate.
It gathers for itself first, then for the askers that it has served least, and among those for the lowest `(id + seat) mod seats`.

**An old disk.** If its last block is over two terms and a day old, a host also sends `RecoveryQuery` to random hosts outside that log's committee. It needs f+1 of them, or half if that is fewer, to answer with its own head.

**An operator** has the whole log when 2f+1 members of the last committee answer `WantSealedPresence` as `ready`, with no greater height and a seal by the term key.
While there are nominees, none of those members may be `voting`, because the handover may already be certified.

## Fetching

| Wanted | Request | Sent to |
|---|---|---|
| New blocks | `Pull(height + 1)`, which at first is the bytes `00 03 01` | Two peers for up to four blocks. Otherwise one, nearby if possible, for up to 24 pages at once, and another if it is late |
| The newest certificate | `PullCertificate` | A peer that has shown a greater `sequence` |
| A [module](../../crates/protocol/README.md#modules) | `WantModuleHashes`, `WantModule` | Neighbours, then members |
| Evidence | `WantEvidence` | A signer, then other members and replicas |
| Old blocks, or a [checkpoint](../../docs/protocol.md#checkpoints) | `WantHistory`, `WantChunk` | Hosts that keep every block, or that have offered that state |

A `Pull` is answered with about 64 KB of `Blocks`, or with `Have` if there is no such block. Repeat it while `more` is set.

**Windows.** For the last three rows, a host keeps a window of requests for each peer. It grows with a prompt answer, shrinks with a slow one, and halves with a timeout.
A request that gets no true answer goes to another peer. Timeouts spend a fixed budget, so silent peers draw a fixed rate of requests.

**Rates.** A host drops a request that is over its rate. A member instead keeps an ordinary host's request for up to 16 s, unless it is for evidence or a committee, and answers those by lot.

## Intake

A host that has detected a bug is its *submitter*. It sends the `Intake` messages in this order.

1. It sends `Offer` to five aggregators in its datacenter. Each answers `Want` to let it go ahead, or `Adopted` if the datacenter is already submitting that bug. With under five, `Adopted` puts off no claim.
   It answers `Want` with `Handoff`. The aggregator replays that input, and then says `Adopted` to others.
2. It sends `Check` to its witnesses. A witness whose replay trips the bug answers `Report`.
3. With f+1 reports, its own included, it sends `Candidate` to every member. A member answers `Adopted` once it has
   checked the reports and replayed the input.
4. If no certificate comes, it sends the members a `Claim`, whose seal is its report on a digest of 32 zero bytes. A member with f+1 such reports asks claimants for an input, with `Want`.
   A member with fewer answers `Recruit`. After f+1 of those, or one for a later claim, the submitter sends `Ask` to more of the fleet, and `Check` to some that answer `Willing`.
   At the next `Recruit` it draws by lot from the other volunteers, and sets inputs aside for them. Once it has claimed, an aggregator's `Want` no longer lets it go ahead.
   A member that has an input says `Adopted` to each claimant that it still awaits, which cancels its `Want`.
5. After a second, each pause between claims is about as long as the whole wait so far, up to 16 s. A pause ends early at a handover, at the first firm pulse after a gap of 1.25 s,
   and at a certificate or a block if f+1 members had said `Busy`.

With an input of over 64 KiB, it gives aggregators no `Handoff`, and sends a `Claim` before step 2, which waits for `Recruit` or for 1 ms for each 2 KiB. A `Claim` also replaces step 3, so a member gets only the copies that it asks for.

The detector gets 202 once the host has a certificate or a block for each of the input's signatures. After 4 s without, the host syncs the input and answers 429, and its submission goes on.

A peer that has no room answers `Busy`, and is asked again later.

## Confirming

A signature is *durable* at a member once the member has synced its [voucher](../../docs/protocol.md#vouchers), with its candidate if it has one. The
member works on the number that follows its newest certificate, and first syncs that newest certificate. It seals nothing until all of
that certificate's signatures are durable or ordered. After a start it also waits for the signatures that 2f other members name in `Present`.

1. The member *begins* when it has a durable signature that some host may lack, or all of another member's list is durable.
   It sends every member a `Confirm` that lists all its durable signatures.
2. It answers another member's `Confirm` with `Countersign` if three things are true: the sequence and the height are
   the same as its own; the whole list is durable; and the list has every signature that was durable when it began, except
   those that the log has ordered since.
3. It fetches the vouchers that other members list with `WantProofs`, and their candidates with `WantCandidates`. Once the whole of another member's
   first list is durable, it adds that list to its own, and sends its own list again. It asks other members for a candidate that does not
   come, but waits longer while the answers of f+1 members are late. Meanwhile it still keeps f+1 of those that have the candidate busy.
4. Any member that has 2f+1 seals on one list has the certificate, and pushes it.

`Holds` says that the sender has the voucher of each signature on its disk. A member or a nominee that gets it from a member fetches the ones that it lacks. A member sends it for every signature while there are nominees.
While the member is locked on a handover, a signature that the batch lacks is not durable until 2f+1 of the next committee hold it. The member seals that precommit only once the same is true of every signature that was durable before.
It repeats the message, and asks for an answer, while it waits.

A member that has taken over an open signature, and whose newest certificate lacks it, attests no height.

Each member paces certificates and blocks as follows.

| | The first | The second, counted from when the first began | In a stream |
|---|---|---|---|
| Certificates | At once | 100 ms | 300 ms apart |
| Blocks of signatures | 200 ms after the voucher | 200 ms | 450 ms apart |

A block does not wait if it is full, or if it has an entry that is not a signature. A certificate that adds only bugs which an upgrade has moved delays none but its own kind.

### Vouchers

A member that has checked a candidate's reports and replayed its input syncs it in a `Staged` record. It then sends `Replayed` to the others, with its seal on
`Replayed(epoch, signature, the height of the last block that ordered it)`. It repeats that for 10 s, or for as long as it sees no quorum. A member that gets `Replayed` fetches a candidate from the sender, unless it has staged one in this term.
An [aggregate](../../docs/protocol.md#aggregates) of 2f+1 such seals is a *voucher*. Members accept it while the signature is open, in its own epoch and the next.

Only with a voucher does a member put a signature in a batch, and only with one of this epoch in a list or `Holds`. It answers `WantProofs` with the voucher alone. If it has not replayed the signature, it waits 250 ms for that before it lists or proposes it.
Without a polka, it prevotes no handover that leaves out a signature for which it took its seat with a voucher of the epoch before. It stages such a signature's candidate again, to get a new voucher. Its heartbeats name as `unlisted` each signature that has only an old one, and the others fetch it.

A member waits up to 40 ms for a quorum that needs no abstention.

### Looking ahead

A host that was away during a handover can enforce new signatures before it has caught up. This applies to a certificate
whose epoch is up to eight after the host's, and whose `height` is more than four above the host's.

1. The host sends `WantCommittee`, with its own epoch, to the certificate's sender, which must be a near neighbour, its
   parent or a member. Every 100 ms it doubles the number of senders asked. It asks the same one again after 500 ms, and
   drops the certificate after 2 s.
2. The answer, `LaterCommittee`, has the latest committee that the sender knows and the handovers that lead to it. The
   host checks 2f+1 seals on each handover, starting from its own committee, as in a [state transfer](../../docs/protocol.md#checkpoints).
3. It checks that committee's certificates by rules 2 to 4 above, each number once, and sends them to its children and
   near neighbours. It answers their `WantCommittee` too.

The host does not save such a certificate, or name it in `Have`. It keeps the newest one, and takes it in the usual way
once its log has reached that committee, without fetching or checking it again.

## Choosing a batch

If its signatures do not all fit a batch, a member takes in round 0 those that it has held for the most blocks. So does a leader, from those that f+1 seats have just prevoted and up to 32 others.
In any other round without a leader, a member takes first those in one prevote of round 0: of the prevotes for a batch that it has, the one whose seat's turn is first. Ties go to the lowest signature.

A member adds a second seal to its precommit for a batch that holds only signatures, provided that it has itself checked
the reports and replayed the input of **every** signature in its log, and has written those candidates down. That seal
is over `CumulativePrecommit(epoch, height, round, head)`. A member that has 2f+1 precommits waits up to 40 ms for 2f+1
seals of this kind, while enough members have yet to vote. If it gets them and they are valid, they are the block's
certificate, and the block is of the *cumulative* kind. Otherwise the block is ordinary. Different hosts may hold the same block with different kinds.

The signers of a covered block, as the API and the store give them, are those of its run's certificate. A host that fills a page turns each block of signatures into a covered one if a cumulative block follows it in the page with only blocks of signatures in between.
A host stores blocks in the form in which it accepted them, and serves any tail of a run.

## Expiry, draws and handovers

No correct member votes for an entry unless its condition holds before the block. Members check a `Join` entry's two seals, and seal an
`Expire` reconfiguration vote once their own wall clock has passed the token's time. From then on they prevote for a `Join` with that token only after a polka for its batch.
The same holds for a command once any of its approvals has expired. A member that an approval names under its member expiries uses the time that is given there. That list is shorter than the committee.
A member seals a `Lapse` reconfiguration vote if f+1 seats have prevoted, in one round of that height, for a command that it finds expired.

A member seals a `Draw` reconfiguration vote once the last draw is `rotate_every` old. It measures that age on its own
monotonic clock, saves the age, and sends it to the other members in `TermAge`. It answers a member that reports a lower
age than its own, and adopts the highest age that f+1 members have reported.

Before a nominee accepts, it sends `RecoveryQuery` to hosts that are not nominees: every departing member, and a fixed number of others every 300 ms. It accepts once f+1 of them have answered,
or every departing member has. A host that is leaving does not count. So a handover does not seat the last f+1 running witnesses.
A member that is leaving votes on vouchers. Submitters leave it out if 2f+1 other members stay, and a member gives it only a candidate that has lacked a voucher for 200 ms and a round trip.

Once `checkpoint_every` blocks have followed the height of the last checkpoint, each member proposes a `Checkpoint` of the state after its last block, and votes for no other.
