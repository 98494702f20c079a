# A revocation of 0.1.0 was narrowed unasked

Ids: operator-80. Fixed.

The tests are in `retired.rs` and `plan.rs`, in `commands/builds` of `cordon-operator`.

0.1.0 named some bugs after a whole function, or after the caller of the function that faults. A native name covers one site and one object. The upgrade revokes the one name that the stored evidence trips.

We revoked all 38 signatures of 28 bugs from the sandbox's `bugs.c` in a fleet of 0.1.0, and upgraded. It mapped 31, and needed `--force` for the other seven. Detections then brought eight bugs back, and five of those only by some of their variants.

A revocation now counts as whole only if both engines name the bug after its object. Any other stops the upgrade, even if it has only one site, since the evidence cannot show that. With `--force`, the fault of its evidence stays revoked. Later upgrades do not ask again.

Revoking every site of the function would match the old name for a division or a bad free. But a read in a shared helper belongs to other bugs too, whose variants would then pass.
