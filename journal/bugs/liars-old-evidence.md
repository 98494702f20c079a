# A host can copy a liar's evidence of 0.1.0

Ids: network-44. Partly fixed.

The expected failure is in `tests/host/evidence/hearsay.rs` of `cordon-host`.

No host can replay such evidence. If no f+1 members of one committee send the same input, a host that lacks it [takes the best supported](../decisions/retired-engine.md), and then says that it lacks nothing. After some handovers, every member may have a liar's copy.

The hosts that ordered the signature keep theirs, and so do its replicas. `cordon upgrade` used to ask only the members. It now tries every keeper's copy if theirs do not show the bug. One true copy gets a reportable fault signed again, but moves no revocation, so that one stops the upgrade. The test is in `commands/builds/findings.rs` of `cordon-operator`.

A false copy that trips a like fault in another function could pass for a bug that was named after its function. It no longer does if any keeper's copy shows the bug itself.

`cordon host leave` trusted the members' word that they have all the evidence. For a bug with no native evidence, it now refuses to let a keeper go unless f+1 others that ordered it have a copy, or f+1 members have this very one (`commands/last_copies.rs`).

What is left is that nothing replaces a true copy whose disk dies. A host that keeps one copy cannot do better: one traitor against correct replicas looks just like one correct member against lying replicas.

| Option | Verdict |
|---|---|
| Take no copy without f+1 | Rejected by reasoning. Correct members can hold different variants, and then no host could ever leave |
| Keep every keeper's copy | Not built. The store and `Evidence` have one candidate for a signature |
