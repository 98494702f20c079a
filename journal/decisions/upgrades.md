# An upgrade proves each known bug again before the new build is active

When an operator upgrades a service, the new build is first staged, and the exploit behind each existing signature is replayed against it.
Every bug that still trips is certified again by the committee in the usual way, and only then does the new build become active.
So an upgrade does not silently let a known exploit back in, and no signature is in force on a build where nobody has replayed it.

**The problem.** A signature names a bug of one build. Swap the build, and every signature is void: an
upgrade that fixed nothing would silently reopen everything.

| Option (reasoned) | Against it |
|---|---|
| Carry bug names over | Entries would be in force on a build that nobody replayed them on |
| Guard with both builds | Twice the cost, for ever, and it blocks what the new version handles well |
| Activate, and wait for new detections | A window in which a known worm gets in |
| **Stage, replay the old evidence, certify what still trips, then activate** | It takes the operator's tool a while |

The operator gets no short cut. Its tool hands each input to an ordinary host, and reports, replays and votes
follow as for any detection. `cordon drill` and `cordon import` go the same way. `Activate` names the entry up
to which bugs were carried, and the ledger refuses it if a newer signature has come. (That was
[not enough](own-work.md#the-same-mistake-in-upgrades).)

**What the first plan missed.**
- *Revocations.* On the new build a revoked bug is open again, and the next detector would bring the outage
  back. So it is certified on the staged build, which guards nothing, and revoked there.
- *A clean replay is not always a fix.* The input may now be too large, run out of budget, or trip a fault
  that a new benign request made tolerated. Each stops the upgrade until the operator adds `--force`.
- *A host without the module* could give no verdict after the switch. Hosts now say that they are fetching,
  and the tool waits for them as long as their number falls.

**Measured** with 60 hosts and 10,000 signatures, on a machine overloaded by other work (load 220 to 290):
123 s, with all 9,998 in force carried and both revoked ones still revoked. The test `upgrade.md` attacks a
guard all through an upgrade, and every attack is blocked.

**Still open.** One input stands for each bug, and a lying holder can choose which. A fix that stops that
input and not its variants is reported as "no longer trips anything", and the bug waits for its next detection.
