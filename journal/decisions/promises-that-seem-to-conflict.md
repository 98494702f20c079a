# Promises that seem to conflict

A reader of 0.2.0 found sixteen places where the documents disagreed. Nine needed only a correction. For the other seven, the stronger statement stands. Either the code keeps it, or an open bug says where it does not.

| The stronger statement | Against it | Outcome |
|---|---|---|
| Each correct signer has replayed the input (B1, B2) | A member may seal beside a voucher | It holds |
| All hosts see one log, of entries that consensus ordered (B5, B6) | Hosts enforce before the log | It holds within f faults. Beyond them it is K36 |
| The deadlines have no exception (B7, B8) | "Give each agent a core", and large exploits | Open bugs |
| An ordinary host gets only the evidence that it must keep (D46) | Every host could read a transcript | It holds for stored evidence. Fresh exploits are K30 |
| A node catches up before it answers | A host blocks while it catches up (D27) | Open, as tools-302 |
| A fake signature is never installed (B2) | An input can take over its replay | Open, as K14 |
| One attack on a detector becomes a signature (S7) | A short over-read is only logged | Open, as K21 |

## Who must replay

The promise is about what a host checks: 2f+1 seals for each signature, of which every correct one rests on a replay. These are all the ways by which a host takes a signature.

| Way | The 2f+1 seals that it checks | Test |
|---|---|---|
| A certificate of confirmation | The certificate's, if no signer names that signature as unreplayed. Otherwise those of the voucher, which the certificate must carry | The simulator's `abstentions.rs` |
| An ordinary block | The same, by the same function, `Quorum::sealed` | `an_abstainers_precommit_counts_only_with_its_vouchers` |
| A run of blocks | The cumulative certificate's. A member gives that seal only if it has replayed its whole log, and `Committee::claims` refuses any abstention | `only_a_cumulative_certificate_of_the_same_log_covers_a_block` |
| A checkpoint | Those of each signature's own block. The checkpoint's signers count for nothing here | `a_checkpoint_does_not_stand_in_for_a_signatures_certificate` |
| A later committee's certificate | As in the first row, once the handovers lead to that committee | `a_later_committee_counts_only_if_the_handovers_lead_to_it` |
| Its own disk, at a start | Those that it checked before it wrote them | D36, in the audit |

An abstainer seals another statement, so its seal cannot pass for a plain one. It only helps to order a signature, and the API gives the voucher's signers in that case.
A voucher may be of the outgoing committee, which the certificate names. To name a false one, every abstainer must lie, and then every correct signer has replayed the input.

## What spreads

The brief's outline orders an entry and then spreads it. Cordon [also spreads it earlier](confirm-first.md), and none of the brief's promises depends on that order.

- What a host enforces early has the same 2f+1 replays and f+1 reports.
- The log is still one sequence that consensus orders, and hosts install it with no gap. Early certificates only add signatures, so no two conflict.
- Only an entry that is on 2f+1 disks is called saved. An early signature is shown apart, as `unordered`.
- An early signature does not vanish. Its voucher is on the disks of f+1 correct members, who propose it until the log has it, and a handover waits until the next committee holds it.

The last point fails if all f+1 lose their disks before the block. That is beyond the brief's f, and is listed as [K36](../bugs/beyond-f-lost-disks.md) all the same.

## The five that have open bugs

- **Deadlines.** "Give each agent a core" is a remedy for outside-7, 23 and 27, and no condition of B7 or B8. Large exploits are outside-20. The DaemonSet's tenth of a core is a request with no limit, so it reserves too little for that remedy on a busy node.
- **Evidence.** The audit asks for stored evidence as an ordinary host, and is refused. A witness must see a fresh exploit to replay it, and any host may offer to be one, which is [K30](../bugs/any-host-may-see-an-exploit.md). No document now says that every host can read a transcript.
- **Answers while catching up.** Such a host casts no vote, and allows nothing on the log's word. An override is its operator's word, and needs no log. But its `block` can be stale, which is [tools-302](../bugs/blocks-before-it-has-caught-up.md).
- **A forged signature.** The brief counts lying hosts, and this needs none. It breaks B2 nonetheless, as [K14](../bugs/replay-taken-over.md).
- **Short reads.** S7 has no exception, so [K21](../bugs/variants-that-a-signature-misses.md) breaks it as well as S1.
