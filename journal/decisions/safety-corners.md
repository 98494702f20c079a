# The corners of the safety argument

[The safety argument](../../docs/safety.md) gives the main line of each proof, so that a newcomer can follow it in one sitting.
This entry has the steps and corner cases that it passes over, under the same section numbers, as they stood at commit f6e7cf17. Read both before you change a rule.

- A member **loses its disk** if it restarts without something that it had synced: the disk is old,
  empty or damaged. A crash or a power cut is not a loss, even for every member at once. Nor can a failed sync hide one, because
  a start drops the store's cached pages before it reads them.
- A **binding** vote is any but a prevote in round 0. A height is **closed** once its block is on
  the disks of a quorum of the committee that certified it (traitors count as having it).
- A member has **recovered** when it has finished its recovery query, its log is as long as it was, and
  every height at which it forgot a binding vote is closed and in its log. If the disk was lost while no
  block was under way, that is as soon as it has caught up. At the latest, it is when the first block
  after its recovery query is closed and in its log. For [confirmed signatures](../../docs/safety.md#9-confirmation-before-ordering) to reach the log it
  must meet one more condition: each signature that it helped to confirm is ordered, or the voucher is on its disk again.
- A **traitor** counts from the start of its term, since its key can seal votes for earlier
  heights. A committee has to stay within f for as long as any of its keys exists: one that replaces
  a single seat passes the other keys on, so the member it replaced counts until the next whole draw.
  Section 6 bounds the chance that all of them together hold more than f traitors.

## 1. Rounds

The four rules are in `committee/src/rules.rs`, around Malachite's driver. `choice.rs`, `leaders.rs`, `suspects.rs` and `pacemaker.rs` cannot break the argument.

A member votes only for entries whose proofs it has checked, which for a signature is [a voucher](../../docs/safety.md#vouchers), and it
syncs those proofs with the vote. After a power cut it seals no prevote whose proofs were torn, and it reads the rest back past every limit,
so it can finish any height that it has voted on.
A certificate therefore shows that the batch was on the disk of every correct signer. The proofs were on the disks of the f+1 correct members of its polka:
a signer that prevoted otherwise can have had them torn, and then copies them.

## 2. Lost disks

No host can tell that its disk was rolled back, so every start begins with a recovery query
(`host/src/recovery/`, whose `mod.rs` lists the steps). A member does not vote until 2f others have answered this start's nonce with
heights that its own log has reached. Each must answer twice without restarting, such that all were up
at one moment between their two answers (`answers.rs`). Members answer before their own recovery query
ends, so a committee that restarts all at once resumes. A lie about a height only spoils that answer.
The timing of the two queries does not matter, so the second is sent as soon as a quorum has answered the first.

To be ready, any host needs a log with all that was saved before it started. A member needs that too, since a retired committee could
answer its recovery query. The host gets the
sealed heights of a quorum of members, through any one of them (`freshness.rs`). The seals cover a nonce
that it drew at this start, so they are later than the start. One of them is by a correct member that held
the saved block. A member seals only once its own recovery query is over, so if it has lost its disk since, it has
the block again, as the next paragraph shows. It seals only for the epoch that its log is in, and not once it has
precommitted a handover. So a committee whose handover was certified cannot make up a quorum, even if it has not heard so.

The bound "at the latest" holds because a binding vote at height h needs a quorum to have voted at h,
each with block h−1 synced. One of them answers the recovery query truly, so the caller's log reaches h−1.

**A member knows which votes it has forgotten.** After it has synced a binding vote, and before it seals it, it notes the height, the step and
its lock's round beside its keys (`host/src/interface/last_vote.rs`). If the store has neither that height's block nor as much as the note says, the member
*sits the height out*: it takes no seat until the others have certified the block, and tells recovery queries that it has voted. That costs what one silent member costs.
A power cut never has this effect, since the note is written second. So a member relapses only if its keys are rolled back with its data, or [beyond f](../../docs/safety.md#4-beyond-f),
and the argument above covers those cases. A member that loses its keys altogether has nothing to vote with.

**What a host reports.** With evidence of loss a member shows `lost` until all of these hold, and it has synced what it has recovered:

1. Its recovery query is over, and either a quorum says that it has not voted on the next block, or that block is installed.
2. It has the block of any height at which it forgot a binding vote, and a quorum says that it has that block and the member's last.
3. It has [the unordered signatures](../../docs/safety.md#9-confirmation-before-ordering) that 2f other members named. It has copied the evidence again, or lacks no more candidates than 2f other members do. Otherwise evidence that is gone for good would keep it `lost` for ever.
4. It has every block from the first, even if it started again from a checkpoint.

`cordon status` lists such a member as `recovering`, and `--wait` waits for it. If the keys were rolled back too, there may be no evidence of the loss, and
`lost` can clear while a forgotten vote still matters.

## 3. Handovers

A committee can vouch only for its own heights. So at a handover (`TermKeys::succession`):

| The member's key in the new committee | Before it votes |
|---|---|
| Made since it started | Nothing: it can have forgotten no vote with that key |
| Older, and new to the seat | A recovery query of the new committee. The last one may have been answered by a committee long retired, all liars by now |
| Older, and kept from the old committee | The same, unless the last recovery query showed that no handover had been certified: a quorum had not voted on the next block, or the next block was not one |

The argument of section 2 needs only that the answers are from the new committee's hosts and later than the start.
So such a member queries the nominees as soon as it is one of them, and has their answers when the handover comes.

If a handover had been certified, a quorum precommitted it, and one of them answers truly: that it has
the block, or has voted on it. That member may be the caller, which therefore counts itself as idle only if its disk shows no precommit.
A member that restarts votes first, but answers no client until a freshness certificate has shown that no handover had been certified.

**A restart does not believe its own log** (`ledger/src/chain/log_loader.rs`). It starts from its snapshot (section 7), checks f+1 seals on each later handover, and
all on the last block. One of f+1 is a correct member's, so the log before that handover is true, and the committee after it is one that
could have sat. Such a committee is taken to be within f as well. The last certificate's hash then covers every entry.

## 4. Beyond f

- A member or past member notes its log's height beside its keys, and neither votes nor answers until its
  log is that long again. After five queries it asks the whole fleet. If no host has the blocks it stays paused, as `log_lost`, until an
  operator deletes `high-water`.
- A member's recovery query also waits for up to eight ordinary hosts, and fetches any longer log that they show.
  It gives such claims time only until it is first ready, and not again at a handover. Two seconds after its start it does without them if f+1 other members are ready.
- Evidence of loss is that mark, the note of the last vote, damage inside the store, or the host's own seal on a block that its disk
  has no vote for. A member that sees it at more than f members, before it is ready, asks the whole fleet for the log, as `survey`,
  and needs every host to answer, or two thirds after three seconds. Damage alone does not count here, because a power cut can leave it
  on every member, and silent ordinary hosts could then stop a committee that has lost nothing.
  The other evidence is saved, so a restart does not end a survey, unless a power cut tears that record and keeps the block after it. A survey does end once at most f members of the sitting committee say that they have lost data.
- If more than f members say at once that they have forgotten a vote at one height, sitting it out would stop the log for good. They make the same
  survey, and vote again only if it does not find the block. Traitors can say so too, but with such a member they are then more than f.

They fail if more than f members lose their disks while a block is under way, before any has noted that block in its mark,
and all who hold its certificate are out of reach; or if keys and data are rolled back together and the
hosts that are asked lack the blocks too. An ordinary host that only liars can reach can be kept on an
old log, though never given a false one.

Progress is not model-checked, and rule 3 has a price. If all f traitors and one member that forgot its
prevote made two polkas in round 0, correct members could lock on both, and that height would need some
traitor's votes to finish. So a member that has restarted prevotes for nothing in round 0 of the heights
at which it may have voted. So does every member at the fleet's first block, since a first start looks like one from a restored disk. Beyond f the
stall can still come. The committee then pauses; it does not fork.

## 6. Who can be seated

1. **Every committee comes from one draw's list.** A draw yields 4f+2 drawn hosts from the seed and the eligible hosts.
   Nominees and members are only ever replaced from what is left of that list, and a draw that is given up leaves the old
   committee with its own list. So all who ever hold a key of one committee, or of those that follow it seat by seat, are
   among 4f+2 hosts. By cutting hosts off, an attacker can choose among these, but can add nobody.
2. **Cutting hosts off does not change the lists.** The seeds form a hash chain that only operators can start afresh. Each host is ranked by itself,
   so delaying a departure or a join adds or removes that one host and reshuffles nothing.
3. **Draws are paced.** The ledger allows one further draw after each scheduled or commanded one. For a member that is leaving it may be repeated, with the same seed and so the same list. A scheduled draw takes 2f+1
   seals, and a correct member seals only when the last draw is `rotate_every` old. Its count comes from its own clock,
   its own disk, or f+1 members, so it is never more than some correct host's monotonic clock has measured.

**A handover leaves enough witnesses.** A fleet of 5f+2 hosts has f+1 running hosts outside any committee, whichever f fail. With fewer hosts or more failures, giving a dead member's seat to a running host could use those up.
So a nominee accepts only if f+1 hosts that are not nominated answer it, or all the departing members do (`host/src/membership/witness_count.rs`). The last host to be nominated has seen the final list, so its check covers the
whole handover, unless it lies or a host fails afterwards. A refusal is no different from silence, so the bounds above still hold.

## 7. Checkpoints

**What a new or wiped host trusts** is the roster's hash and one *anchor*: the digest of a committee that signed some
checkpoint. A host writes its own anchor beside its keys at each checkpoint, so it outlasts the loss of `data`. A new host gets one
from the operator, who has checked the log. A host with none trusts the first committee, which follows from the roster.

**It accepts no false checkpoint** as long as no committee *from its anchor's on* has 2f+1 keys in bad hands.

1. A handover's votes cover the digest of the next committee. If committee e is known, its certificate for a handover has a correct
   signer, who computed that digest from the one log. So committee e+1 is known, without the blocks in between (`ledger/src/checkpoints/handover.rs`).
2. The host takes a checkpoint only under the certificate of a committee that it knows in this way, and each chunk of the state only
   if it has the hash that the checkpoint names. So peers that lie, however many, can only delay it.
   They cannot stop it. Sources are asked in turn, each for the state that it offered, and a state is given up only for a newer one that has arrived whole.
   A true checkpoint that only liars have therefore holds up no other.
3. A committee from before the anchor is never among those. An attacker gains nothing from that committee, even if all its keys have leaked.
   Offering blocks does not help either, because the host takes none below its anchor's `pruned_through`.
   Once the host's log has passed its anchor, the same holds for every committee before the one in which that log ends, even in the middle of a transfer.

Correct members erase their keys, so the assumption is the one that section 3 makes, but only for the terms since the anchor.
While the log is short enough for every host to keep it all, a wiped host reads it from the first block. Leaked keys could seal false blocks there, so the host enforces and saves none
until the anchor's own committee has sealed a block that follows them, whose hash covers them all. If it gets stuck before that, it drops them, starts from a checkpoint, and copies the old blocks before it is ready.

A checkpoint may be stale. That is harmless: the host then pulls the later blocks, and is ready only on a freshness certificate or a recovery query, as in section 2.
Neither counts if it comes from a committee before the anchor's.

**An old disk may end in a committee that has since retired and kept its keys.** Once its last block is two terms and a day old, the host is ready only when f+1 hosts outside that
committee, which it draws itself, have shown the same head (`host/src/recovery/old_disk.rs`). Besides 2f+1 keys, an attacker then needs f+1 more hosts, and must keep the true log from the host until it has drawn them.
Nothing can close the rest. To a host with a younger or empty disk, or one that hears only liars, a retired committee looks exactly like a sitting one in a fleet whose other hosts are down, and there the host must become ready.

**A checkpoint does not certify a signature.** Its signers need not have replayed anything. A state from peers stays an `UnprovedCheckpoint`
until the host has checked the 2f+1 seals of members who replayed each signature in force, and only then is it enforced or written as a snapshot.
Those seals may be of old committees, so the host takes a block only if it also has the head that the state records for it.
A restart believes its snapshot only under the certificate of an anchor's committee, so whoever can write to `data` cannot plant a signature in it.

**A member that skips to a checkpoint** is one that has installed those blocks all at once. It follows section 3's table for its key,
and none of its syncs is answered before the snapshot is durable. So a vote at height h still shows that the state after h−1 is on the voter's disk.

**No saved entry vanishes, whatever happens to hosts outside the committee.** Every correct member has the whole log:

1. A host that is eligible, nominated or seated drops no block. Only the others prune, and nothing depends on their copies.
2. A host that has pruned, or has started from a checkpoint, accepts a seat only once it has copied and synced every earlier block. A covered block counts only with its cover.
   The blocks between its acceptance and its seat it installs like any other host. If it skips some of those too, or loses its disk, it copies them again, and counts among the f until it has.
3. The copy is the true log, even if the keys of old committees have leaked. The state holds the hash of each block with a checkpoint, and the host saves no block until it has matched the next such hash.

So a handover passes the whole log on, and the old members' disks may be lost at that very moment. An operator reads the log from whoever has it, so members are enough for that too.
Each new member copies and replays the evidence within its term; until it has, that rests on the earlier members and the evidence replicas.
Beyond f, if every copy of some old block is lost, hosts go on blocking and the committee goes on confirming, but no host that lacks the block accepts a seat, and `cordon audit` fails.

**Modules.** A member votes to enrol a module only once it has synced it, so f+1 correct members have it. A nominee accepts a seat only with every live module.
Each chunk of a module is checked against the digest in the log as it arrives, so liars can delay a host's copy but cannot spoil it. A host that lacks an active module says that it is not ready,
and gives no verdict for that service if it has a signature. It still votes on everything else, so a committee can retire a service whose module has been lost.

No model covers this section. The simulator's seeds from 2,000,000,000 take a checkpoint every two to four blocks, and
`crates/protocol/host/tests/host/transfer.rs` offers a host false ones. `crates/protocol/store/tests/runs.rs` tears, damages and prunes runs of covered blocks.

### Cumulative certificates

1. A correct member seals a cumulative precommit only together with an ordinary one, so 2f+1 of them decide the block, as in section 1.
2. They seal the hash of the block's last entry, which commits to every entry before it and to where each block begins. So the covered blocks are the log's.
3. A correct member seals one only if it has itself checked the f+1 reports and replayed the input of every signature in its log. It decides that before
   the sync that precedes its vote, so those candidates are on its disk too. A member that missed a block, or took its seat lately, first copies and replays what it lacks.
4. A run holds only signatures, so it cannot change the committee that must have sealed it.

A block waits only 40 ms for a cumulative certificate. It gets none while more than f members are silent or have yet to replay the whole log, as after a rotation, or
if a traitor's seal is false. The loss of every copy of some candidate ends them for good. A host then checks each block's own certificate, which costs it about 0.25 ms of CPU a block.

## 8. Joins, and changes of operator

**A join changes no quorum.** Seats change only at a handover (section 3), so the sections above hold however many hosts join or leave
in a block. A host that has left cannot vote. So a member that is commanded to leave stays enrolled until the handover that fills its seat, and
counts among the f only if it is down. Repeating the command does not change that. Only `Expel`, which an operator must ask for by name, removes it at once, and that is refused unless 2f+1 others are still enrolled. Its seat then counts among the f until it is filled.
Unless it is forced, the operator's tool gives that command, or changes a member's address, only when 2f+1 other members say that they are voting.
Before and after any removal it waits for 2f+1 members to say that they hold the log, its evidence and its modules. At least f of those are correct and stay.

**Only a token's holder joins.** A `Join` entry is certified, so f+1 correct members checked its two seals. Whether it takes effect is a function of the
log alone: the token must be live at that place in the log, and has only so many uses. So all hosts agree on who is enrolled, even when a batch holds
more requests than there are uses, or two for one name. A request that was granted is remembered for as long as its token lives, so repeating it does nothing.

**Expiry needs no clock in the log.** A token ends when the log has an `Expire` entry, which takes reconfiguration votes from 2f+1 members, each by its own wall clock.
So f wrong clocks cannot end a token early. A member also stops prevoting for a join once the token has expired by its own clock, and for a command once an approval has.
A polka needs f+1 correct prevotes, so nothing is ordered unless f+1 correct members took it up in time, in that very height.
If such an entry then expires, members end the height with an `Expire` or a `Lapse`, so a traitor cannot keep the polka's last prevote for later.

Clocks differ, so one member may hold an entry that others find expired. That cannot keep a height from ending. Every member still fetches and checks such an entry, and follows a polka for it, so no lock
is stranded. Without a polka, the batch of a leader that finds the entry expired is acceptable to all. The price is that a member whose clock is ahead by more than an entry's lifetime counts as faulty for that entry.
So an approval gives its own expiry to each member whose clock the operator found to differ from the (f+1)th latest. At least f+1 correct members told the time, and every polka needs one of them, so traitors' false clocks prolong no command.

**A new host trusts its token,** for the fleet's hash and an anchor (section 7), and nothing that a peer says. It takes itself for enrolled only when its own checked log says so.
A peer that it found by address alone is known by an alias, and is heard only for messages that prove themselves. It counts in no recovery query and no freshness certificate.

**A command is judged by the operators of its place in the log.** A block holds one command at most, every host checks its seals against the keys and the
threshold that the log has at that point, and each serial number is one more than the last. So the command that removes a key needs k of the old set, and no later one can use that key,
even if it was sealed earlier. A change that would leave fewer than k signers, or one key under two names, is refused.
Its approvals also cover the log's hash at the last command, and the signature, host or operator that it acts on. So it means the same when it takes effect as when it was approved, even if the fleet has given up a part of its log.

## 9. Confirmation before ordering

The seals are [half-aggregated](half-aggregation.md), which the models take to be as sound as plain ones.

**Each certificate includes all the earlier ones of its committee,** less what the log has ordered. Say that certificate n has a
signature, and m is later. Their signers share a correct member. The signature was durable at that member before it began m, and it seals no list
that lacks what was durable when it began. A restart does not break this: the member syncs each certificate before it works on the next
number, and reads its vouchers back before it seals anything.

A seal outlasts a lost disk, and no other member need know of it. So each of those syncs also copies the vouchers, their candidates and the certificate to a file beside the keys (`store/src/unordered.rs`), and a start takes back
whatever the data lacks. A candidate's copy is dropped only after the block that follows the one that orders it. The ordering block is closed by then, so the member has it again before it seals anything (section 2).
For this argument a lost disk is therefore a restart, however many members lose theirs.

If the keys were rolled back too, the member learns what it can from the others. It seals nothing until the newest certificate's signatures are durable again.
It may have sealed other lists too. So after any start, 2f other members that were all up at one moment name each unordered signature that they may have sealed, and it seals nothing until those
are durable or ordered (`committee/src/custody/recall.rs`). A list that had a quorum by then shares a correct member with those 2f. Traitors cannot hold this up, since a false name spoils only their own answers.
So a host needs only the newest certificate, and the log up to that certificate's height.

**Every host gets every signature.** Traitors can make several certificates with one number, and a host takes only the first. If one has a
signature and another lacks it, a correct member has sealed both. That member asks for one more certificate, which must include the
signature. A member that has restarted cannot remember what it sealed, so it always asks.

**Traitors cannot stop a certificate.** What was durable at the correct members when they began is fixed, and each puts it in its first list. Every
correct member fetches those lists and adds them to its own. From then on every correct member will seal that list, as soon as it has fetched
whatever else is in it. No step waits for a traitor. After the voucher, it takes one trip between members if their lists are equal, and
seven at worst: a list, a fetch, the longer list, another fetch, and the seal. Only vouchers have to be fetched. A member waits 250 ms at most for an input, however large, and then abstains.

**The work of a host is bounded.** It checks one true certificate for each number, and one forged one a minute from each of the few peers that it
listens to. Any two certificates in a row share a correct signer, who keeps to the pacing, so a stream has at most seven a second. By abstaining, traitors can add a voucher for each true bug in it, up to 256.

**A confirmed signature reaches the log.** Its voucher is on the disks of f+1 correct members, and each proposes it until its own log has it. Between one pool and the next, `committee/src/custody/` keeps it:

| If | Then |
|---|---|
| They restart | They read every unordered voucher back, through no queue and past no limit |
| The committee hands over | f+1 correct members of the next one have it too, [as below](../../docs/safety.md#across-a-handover-or-an-upgrade), and take the duty on |
| A reporter takes a seat, leaves or gets new keys | The voucher stands, and so do the reports behind it |
| One loses its disk | It reads the vouchers and candidates back from beside its keys. If those are gone too, it gets the newest certificate in its recovery query, and fetches each signature from the signers. Until it has synced them all it counts among the f, though it may be ready and voting. `cordon_candidates_missing` counts them |
| An upgrade retires the build | What the input trips on the new build was confirmed with it, and reaches the log in its place |
| Operators retire one of [several builds](../../docs/protocol.md#several-builds-at-once) | The log still takes it, since its voucher needs no replay |

**Nor does an old log.** A host notes each revocation beside its keys, and allows nothing on the strength of it until that note is synced. After a start it does not block by a noted signature
until its log has reached the note (`host/src/interface/lifts.rs`). The simulator checks this at every step.

**A host that starts** is ready only with the newest certificate that any of 2f+1 members had after it started. So it enforces every certificate
that was on the disks of a quorum, as it does every saved block. A number does not tell rivals apart, so each member also gives the hash of the
certificate's unordered signatures. A host that has taken a rival waits for the next certificate, or for the block that orders them.
A certificate leaves out what the log has ordered, so it counts only together with the blocks up to its height, even if its attester lacked them.

**What this does not cover.** Beyond f, if every signer loses its disk and its `keys/unordered` before the block and before any has copied the candidate again, and the detector does too, hosts enforce a signature that the log never gets. `cordon revoke`
[bars it](../bugs/beyond-f-lost-disks.md), and a local override or an upgrade lifts it too. That committee then confirms nothing more, and new signatures reach the hosts through the log.
A member whose keys are rolled back with its data cannot learn of a list that it sealed and that had no quorum when it recovered. If that list becomes a certificate, the member counts among the f until the signatures are ordered, although it says that it is whole. [Forgotten votes](../../docs/safety.md#2-lost-disks) have the same limit.

### Across a handover or an upgrade

A signature can be confirmed while the block that ends its committee is being decided, and miss that block. Members could
stop sealing once they are locked on such a block, and refuse to precommit it once they have sealed. That is safe, but with one member locked and
another that has sealed, silent traitors stop both protocols for good. So confirmation goes on, and takes the signature across (`committee/src/crossing.rs`).

**The next committee has every confirmed signature's voucher.** Nominees fetch and sync the vouchers that members hold, with each candidate that they can replay within 250 ms. A correct member
seals its precommit for a handover only once each signature that it may have sealed is in the batch, or is held by 2f+1 of the committee that the batch seats. While it is
locked on the handover, it seals no other signature. A certificate's signers and the handover's share a correct member, and a member that has precommitted the decided
batch stays locked on it. So f+1 correct members of the next committee have the voucher, even if the whole of the old one then fails. They
[order it](../../docs/safety.md#vouchers) before the handover after that. A nominee that loses its disk counts among its committee's f until the signature is ordered.

**No host is ready without it.** The new committee starts its own sequence of certificates. A member that has inherited a signature attests no height
until its newest certificate has that signature or its log has. Any quorum includes one of those members. The members vouch for it again and confirm it. If too few can, they order it on the old voucher, so that wait needs no ordinary host and no replay.

**An upgrade lifts nothing.** Every build enforces the service's signatures, and the log still orders those of a retired build. So it needs no rule.

**Traitors cannot use these rules to hold anything up.** No rule waits for a vote or for a traitor:

- The copies come from the 2f+1 correct nominees, which take them even before they are ready. A precommit waits for a fixed set of signatures, since new ones wait for their own copies instead.
- A signature that arrives during such a block is confirmed about two round trips later than usual.

If a signature is waiting and the members cannot reach 2f+1 nominees, the handover's block waits until they can. Until then the next committee would have no quorum either,
unless only its links to the old one have failed.

### Vouchers

A candidate that one correct member has replayed may be out of reach for another. On a native build, liars can choose an input near the time budget, or one that trips a race. On any build, they can show a large input to only a few.
A member that had sealed or locked on such a signature could never give it up, the others could not follow, and f silent traitors would stop both protocols.

So a signature enters a member's pool only with a *voucher*: the seals of 2f+1 members that have each checked the reports, replayed an input and synced it (`committee/src/vouching.rs`). Anyone can check a voucher, and it fits a datagram.
Until then the candidate commits the member to nothing. Whatever one correct member has pooled, every other can therefore fetch and pool.

- **A host checks 2f+1 replays of every signature.** A plain seal on a list or a precommit says that its signer has replayed all of it. An abstainer seals a different statement, which names what it has not replayed,
  and which verifies only beside those vouchers (`ledger/src/confirmation/abstentions.rs`). So a relay cannot strip them, and the same check runs on certificates, pages, state transfers and the host's own disk.
  The quorum also carries the outgoing committee, whose digest each abstainer seals. If that is false then every abstainer lies, and every correct signer has replayed everything.
- **Every entry has evidence.** f+1 correct members synced a candidate before they sealed the voucher, and they never drop it. They serve it as the entry's evidence, however long traitors have kept the voucher secret.
- **Abstainers hold up neither protocol.** Lists and blocks need only the voucher.
- **A voucher crosses a handover.** It stands in the next epoch. f+1 correct members have it from the start of that term, and prevote no handover without its signature, so it is ordered before it lapses. One that a member gets later holds up no handover.
  It is then good only for the log, and not for a list or a copy. Traitors could otherwise show an old voucher late, and have it pass for a copy of a new one.

**No host enforces on a voucher alone**, which would save one trip. Traitors could complete one in secret from f+1 correct seals, and show it only to the detector. That host would answer 202, and if the other members cannot
reproduce the bug, nothing could bring it to the log. The second trip is what shows that f+1 correct members hold the voucher.

### Looking ahead

A host that is far behind may enforce the certificates of a committee that its log has not reached ([the rules](../../docs/protocol.md#looking-ahead)). It first follows the handovers from its own
committee, so by step 1 of section 7 it has the true committee, and 2f+1 of its members have sealed the signature as above. That needs the host's own committee to be trusted, so a host
whose committee is older than its anchor's accepts no certificate of confirmation at all. What it enforces in this way is settled by its log like any other confirmed signature, and never counts
towards being ready or voting. The committee may have retired since, so this relies on its members having erased their keys, as it does for the host's own. A signature that has been revoked in the blocks that the host lacks is enforced until the host installs the revocation, as it would be on the way through those blocks.

## 10. Staying current

A pulse of 2f+1 beats needs no lag. A member that may not attest its height (sections 2 and 9) sends no beat. Without a lease, a host that still hears f+1 members allows only a request that trips nothing in its replay.
