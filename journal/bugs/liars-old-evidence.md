# A host can copy a liar's evidence of 0.1.0

Ids: network-44. Partly fixed. Its expected failure is in `hearsay.rs`.

No host can replay such evidence. If no f+1 members of one committee send the same input, a host that lacks it [takes the best supported](../decisions/retired-engine.md), and then says that it lacks nothing. After some handovers, every member may have a liar's copy.

The hosts that ordered the signature keep theirs, and so do its replicas. `cordon upgrade` used to ask only the members. It now tries every keeper's copy if theirs do not show the bug. One true copy gets a reportable fault signed again, but moves no revocation, so that one stops the upgrade. The test is in `commands/builds/findings.rs` of `cordon-operator`.

A false copy that trips a like fault in another function could pass for a bug that was named after its function. It no longer does if any keeper's copy shows the bug itself.

`cordon host leave` trusted the members' word that they have all the evidence. For a bug with no native evidence, it now refuses to let a keeper go unless f+1 others that ordered it have a copy, or f+1 members have this very one (`commands/last_copies.rs`).

A liar's exploit of another bug could still pass for the evidence once the true copies were gone, and the upgrade called the entry carried. Now a host that ordered the signature, and has lost its copy, takes only one that f+1
of the others have. So no correct one ever has a false copy, and if f+1 of them answer, `cordon upgrade` has tried a true one. If fewer answer, and no copy shows the bug itself, it stops and says so.

**Why the rest cannot be fixed.** Evidence is lost with the last disk that has it, and more copies can be made only by trusting somebody. Take one member with one input and the replicas with another, while nobody else answers.
Either the member is the traitor, or the replicas lie. No host can replay the inputs, so both look the same, to a host and to `cordon status`.

**The bound.** A liar's copy never gets an entry through an upgrade unasked, unless a true copy was tried beside it, or it trips the very bug. The tests are `tests/host/evidence/hearsay.rs` of `cordon-host`, and those in `findings.rs`.

| Option | Verdict |
|---|---|
| No host takes a copy without f+1 | Rejected by reasoning. Correct members can hold different variants, and then no host could ever leave |
| Keep every keeper's copy | Not built. The store and `Evidence` have one candidate for a signature |
