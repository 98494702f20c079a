# After an upgrade, a detection no longer restored lost evidence

Ids: core-10. Fixed.

An independent test of the core found it.

**How it showed.** `cordon status` advised submitting any exploit of the bug. That got `covered`, and the evidence stayed lost.

**Cause.** The newest build's answer, that an older build's signature covers the bug, won over the older build's detection. Only that detection reaches the code that restores evidence.

**Fix.** A detection on the build that has the entry is preferred. It costs nothing, since both replays were made already.

**Test.** The case `disks/evidence_is_restored_after_upgrade.py`.
