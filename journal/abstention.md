# Abstention

Ids: committee-25, committee-26. Open.

A native signature enters a member's pool only with a voucher, which is the seals of 2f+1 members that have replayed it. A member that cannot reproduce the bug votes on that voucher, but seals no certificate of confirmation.
This ends a permanent stall, at the price of one more trip between members and of two open bugs.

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
| Stage in memory until there is a voucher (chosen) | Everything on the disk or handed over has a voucher, so the later steps keep their arguments |
| The same, and each block carries its vouchers | It keeps the first promise to the letter, and is the goal. See below |

The simulator found three mistakes in the first version. Staging had a limit of its own, so members that were full of different candidates never agreed on one. A reporter's new key left a voucher without a candidate, which was
ordered at once and lost its evidence; such a signature now waits 2 s for fresh reports. A member that fetched such a voucher did not wait either.

A reader found two more. Members forgot a candidate at different times, and so fetched it back from each other for ever. And a seal from a member that was one handover behind looked like a forgery.

WebAssembly builds skip all of this, since their replays are deterministic. The mark `Unrepeatable` goes when they do.

## What is open

**committee-25: a block does not carry its vouchers.** The first promise says that each correct signer has replayed the signature. That holds for certificates of confirmation and cumulative certificates. An ordinary block's signers
may include abstainers. Its test is `every_correct_signer_of_a_block_has_replayed_its_signatures`.

**committee-26: a voucher does not keep its evidence.** Its signers have the input in memory only, for 10 s. A traitor can keep their seals until they have forgotten it, and then show the voucher alone. A reporter's removal has the same effect if no
fresh reports come within 2 s. A later detection restores the evidence. Its test is `a_signature_that_is_ordered_on_a_voucher_has_evidence`.

Members that cannot reproduce an ordered signature also never finish copying its evidence. They show as `copying`, and if more than f do, no block gets a cumulative certificate and a removal needs `--force`.
Under a split with silent traitors, other signatures come by the log, so [traitors who lead in a row](bug-split-rounds.md) can make them late.

## The end state

The voucher should be the certificate of confirmation, so that hosts enforce on it and the extra trip goes.

1. A member syncs a candidate before it seals it, and keeps it until the log has the signature. That closes committee-26. Evidence must then be found by signature and not by height, and its reports must outlast a change of keys.
2. A member seals each signature, or the Merkle root of its own list. [An aggregate](half-aggregation.md) allows a different statement for each signer.
3. No list is then required to include the earlier ones, so no member is ever committed to a signature. But a voucher that traitors keep secret can be shown to hosts after a handover or an upgrade, and "the newest certificate" no longer
   tells a host that it has everything. The pulse would have to name the unordered signatures, and hosts would have to refuse a voucher of a past epoch.
4. A new kind of block carries or names the vouchers of its signatures, unless it is cumulative. Hosts must demand that kind, or a relay strips it, so the ledger has to know which builds are native. 256 separate vouchers do not fit a page, hence the Merkle roots.

## Changed tests

| Test | Change |
|---|---|
| The simulator's checks of a vote and of `Holds` | A voucher whose correct signers all replayed stands in for the member's own replay. Lists and cumulative precommits still need that replay |
| Its check of evidence | A signer that had only a voucher need not have a candidate. Neither change affects a run without vouchers |
| Its promises to detectors | A host is held to a detection from its sync on, and `Reported` needs a certificate. A host that has been removed is excused for `Kept` |
