# An upgrade lifted a confirmed signature for a moment

Ids: committee-7, outside-3, agent-12. Fixed.

**How it showed.** A signature was confirmed after the members had prevoted an `Activate`. Hosts that had blocked the attack allowed it again for
24 to 160 ms, until it had been confirmed on the new build.

**Cause.** The ledger refuses an activation only for what the log has, and a confirmation ends with its build. The input was replayed on the new
build only after the activation.

**Fix.** A member that holds a signature of the old build prevotes the activation only on a polka. A member that has voted for it replays each new input on the
staged build first, and seals the signature only in lists that also have what the input trips there. So the certificate that brings the old signature brings the new one.
[The argument](../../docs/safety.md#across-a-handover-or-an-upgrade) is checked by the model `crossing`.

**Test.** `an_upgrade_does_not_lift_a_signature_that_is_confirmed_during_its_block` and `an_activation_waits_for_the_signatures_that_were_confirmed_before_it`, in
`testing/sim/tests/scripts/crossings.rs`. The simulator's checker now requires a host to go on enforcing what it has enforced, and the seeds from 3,000,000,000 race
upgrades with outbreaks. The planted bugs `early-activation` and `activation-without-counterparts` undo the two halves.

**Cost.** A signature that arrives during the activation's height needs a second replay and a second set of reports before it is confirmed. So does one that arrives at a member which has
restarted, while a build is staged, until the log has grown by a block or two. The first version of this fix had [a bug of its own](rival-counterparts.md).
