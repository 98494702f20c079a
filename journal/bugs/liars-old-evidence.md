# A host can copy a liar's evidence of 0.1.0

Ids: network-44. Partly fixed. Its expected failure is in `hearsay.rs`.

No host can replay such evidence. If no f+1 members of one committee sent the same input, a host that lacked it [took the best supported](../decisions/retired-engine.md), and then said that it lacked nothing. After some handovers, every member could have a liar's copy.

## The fix

A host no longer chooses. It keeps one copy for each *certifier*, a member that ordered the signature (`host/src/interface/copies.rs`). A later host takes that certifier's copy from the certifier itself, or from f+1 of one committee.
One of those is correct, so a correct certifier's copy is never replaced. Liars own only their own places, so the set does not grow with the handovers.

Copies of f+1 certifiers surely include a true one. With fewer, a host saves all that it was sent, but goes on asking, and says that it lacks the evidence. `cordon status` weighs the keepers' answers by the same code.

| Option | Verdict |
|---|---|
| No host takes a copy without f+1 | Rejected by reasoning. Correct members can hold different variants, and then none would ever be copied |
| Keep every distinct copy, or all that f+1 members have | Rejected by reasoning. Traitors add new lies in each term, until any limit pushes the true copy out |
| Keep rivals only if no f+1 agree | Rejected by reasoning. Traitors can back a different true variant at each new member, and the next committee cannot tell those from lies |
| **One copy for each certifier, unless 2f+1 agree** | Chosen |

**Cost.** A host fetches such evidence from 2f+1 hosts, and not f+1. Its rivals take at most 4 MiB, as one liar's copy could before.

**The bound.** All rivals share one message, and the smallest go first. So liars cannot crowd out a variant of up to 4 MiB / (f+1), less its reports, which is 370 KB with 31 seats. Nor can they one of any size that f+1 certifiers have.
A guess that an earlier build saved still looks like a true copy to other hosts.

**Two attempts to lift the bound failed.** The test had four certifiers with different copies of 2 MiB, of which one was a lie. The three correct ones lost their disks in turn, in two orders.

| Attempt | Outcome |
|---|---|
| None | The last true copy went with the third disk |
| Each host keeps another certifier's copy first, so that hosts differ. It is the commit *Try having each host keep another certifier's large copy* | It went with the fifth disk in one order, and the third in the other. Only one host then ascribes each copy, so the next cannot tell it from a lie |
| A host keeps f+1 messages' worth of rivals | It can no longer send what it has saved, since that is over the largest message. With 31 seats it would be 44 MiB, and a store refuses a record of over 16 MiB |

No rule for choosing can do better within one message. A host that sees f+1 different copies, each from one certifier, cannot tell which is true, so it must keep them all, and f liars choose the sizes of theirs. What remains is several messages and records for one signature. That changes the wire and the store, which hosts of 0.2.0 share, and lets liars fill eleven times the disk.

The tests are `tests/host/evidence/hearsay.rs` of `cordon-host`, in which every certifier loses its disk in turn under five kinds of lie, and the transcript `old_evidence.md`.

## Earlier fixes

The hosts that ordered the signature keep theirs, and so do its replicas. `cordon upgrade` used to ask only the members. It now tries every keeper's copy if theirs do not show the bug. One true copy gets a reportable fault signed again, but moves no revocation, so that one stops the upgrade. The test is in `commands/builds/findings.rs` of `cordon-operator`.

A false copy that trips a like fault in another function could pass for a bug that was named after its function. It no longer does if any keeper's copy shows the bug itself.

`cordon host leave` trusted the members' word that they have all the evidence. For a bug with no native evidence, it now refuses to let a keeper go unless f+1 others that ordered it have a copy, or f+1 members have this very one (`commands/last_copies.rs`).

A liar's exploit of another bug could still pass for the evidence once the true copies were gone, and the upgrade called the entry carried. Now a host that ordered the signature, and has lost its copy, takes only one that f+1
of the others have. So no correct one ever has a false copy, and if f+1 of them answer, `cordon upgrade` has tried a true one. If fewer answer, and no copy shows the bug itself, it stops and says so.
