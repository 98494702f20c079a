# Abstention

Ids: committee-25, committee-26. Fixed.

A signature of either engine enters a member's pool only with a voucher, which is the seals of 2f+1 members that have replayed it and synced its candidate. A member that has not replayed it says so in its seals on lists and blocks,
and a certificate with such a seal carries the voucher. This keeps the first promise to the letter and lets no abstainer stall anything, at the price of one more trip between members.

## The problem

A native replay can fault on one correct member and not on another ([the contract](native-contract.md#abstention)). The protocol assumed otherwise in four places:

- A member keeps a signature in every later list, because a certificate with it may exist in secret.
- A member that is locked on a batch needs the others to prevote it.
- A handover waits until 2f+1 nominees have replayed each signature that may be confirmed.
- A new member attests nothing until it has confirmed what it inherited.

With f traitors silent, each of these needs every correct member. One input that only some of them reproduce then stops confirmation, the log or the whole fleet's readiness.

## Options

We first planned only that votes on order would accept a certificate of confirmation. That was wrong, because the worst split has no certificate: one correct member has sealed the signature, and can never give it up.

| Option | Why, or why not |
|---|---|
| Blame nobody, and replay until it works | It keeps every promise of safety. But the attacker chooses the odds, and an input that depends on the processor never works |
| Accept the word of f+1 members | It needs no seals, but a false signature would then take only f+1 traitors |
| Keep a synced candidate back until 2f+1 hold it, as for large inputs | A restart and a handover cannot tell such a candidate from one that was sealed, so they commit to it anyway |
| Stage in memory until there is a voucher (the first version) | Everything on the disk or handed over has a voucher, so the later steps keep their arguments |
| Each block carries all its vouchers | It adds 740 bytes and a check to every signature on every host, and hosts must know which blocks to demand them of |
| The voucher is the certificate of confirmation | It saves the trip, and was our plan. But traitors can complete one in secret and show it only to the detector, whose 202 then rests on a signature that no correct member can order. The model's `ONE_TRIP` shows it |
| Vouchers as entries of the batch | A member that is locked on the batch without them can never be followed by abstainers |
| A seal names what its signer has not replayed (chosen) | The usual certificate and every stored one are unchanged, and one mechanism serves lists and blocks |

The simulator found three mistakes in the first version. Staging had a limit of its own, so members that were full of different candidates never agreed on one. A reporter's new key left a voucher without a candidate, which was
ordered at once and lost its evidence; such a signature now waits 2 s for fresh reports. A member that fetched such a voucher did not wait either.

A reader found two more. Members forgot a candidate at different times, and so fetched it back from each other for ever. And a seal from a member that was one handover behind looked like a forgery.

That version left two bugs. A block did not carry its vouchers, so a host could install a signature on the seals of abstainers alone (committee-25). And a voucher's signers had the input only in memory, so a signature could be ordered without evidence (committee-26).

## What the second version changed

- A member syncs a candidate before it vouches. The store finds that record by epoch and signature, and serves it if it has no other evidence.
- Reports stand once there is a voucher, whatever happens to their hosts. That deleted the wait for fresh reports, and the rule that reports stand across a handover.
- A quorum's unused bit 127 says that vouchers follow its seals, so blocks, certificates, handovers and excerpts all carry them, and no stored byte changes.
- `Custody` alone keeps unordered signatures outside a pool. It replaced five collections in the host and one in the pool.
- The rules for large inputs went, which [fixed two more bugs](../bugs/padded-bugs.md).

The simulator found three mistakes in it. Staged candidates expired during a long partition, just before the other side could fetch them. Evidence was asked of a block's signers, who may all have abstained. And a handover dropped candidates that were one trip from their vouchers.

## What it costs

A member writes each candidate once more, and sends one more message to each other member for a lone bug. A burst shares those messages.

The extra trip shows in a lone outbreak. Among 2,000 hosts on 32 idle cores, the median confirmation took 82 ms, against 50 ms in version 0.1.0. In a stream the gap between certificates counts for more:
in the simulator, 27 bugs that came 55 ms apart took 51 to 339 ms. We looked for a way back to one trip, and built none of these.

| Option | Why not |
|---|---|
| Send the seal on a list together with the voucher's part | f+1 correct seals and f secret ones are then a certificate, and those signers cannot tell whether it exists. If the others cannot reproduce the bug, they must either stall or drop a signature that a host may enforce |
| The same, but with all 3f+1 seals | It waits for the farthest member, up to 80 ms, where two trips among the nearest 2f+1 take about 57 |
| Skip the voucher for a small input on a sandboxed build | Every correct member can replay that, so it is safe. But it needs the deleted rules for stale reports again, and does nothing for real servers |

Members that cannot reproduce an ordered signature still never finish copying its evidence. They show as `copying`, and if more than f do, no block gets a cumulative certificate and a removal needs `--force`.

## Tests that the first version changed

| Test | Change |
|---|---|
| The simulator's checks of a vote and of `Holds` | A voucher whose correct signers all replayed stands in for the member's own replay. Lists and cumulative precommits still need that replay |
| Its check of evidence | A signer that had only a voucher need not have a candidate. Neither change affects a run without vouchers |
| Its promises to detectors | A host is held to a detection from its sync on, and `Reported` needs a certificate. A host that has been removed is excused for `Kept` |
