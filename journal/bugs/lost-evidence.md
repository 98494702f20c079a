# Lost evidence was never restored, and the fleet was called healthy

Ids: storage-31. Fixed.

**How it showed.** Every member lost its disk just after an entry was saved. The log came back, but not that entry's evidence. `cordon status` said healthy, the detector's repeated exploit got `covered`, and every audit and upgrade failed.

**Cause.** Evidence could only be copied, and a detection of a known bug went no further than its host.

**Fix.** A report seals only the signature and the input, so new reports are as good as the old. A host that detects a known bug offers it to five members, 2 s apart. If f+1 have asked for that evidence in vain, the host gathers reports, and sends them the candidate.
`cordon status` asks the members what they lack, looks for it on every host that should have it, and names each entry that it cannot find. It cannot simply count what is missing, because every new committee lacks evidence for a while.

The members could instead have searched the fleet for a detector's capture, but each would ask every host, for ever if none had one. The ordinary path for submissions was not used, because all of it assumes that the log lacks the signature.

**Cost.** A detection of a known bug sends five small datagrams. `cordon audit` now accepts reporters that joined after the entry, as hosts already did. It still replays the input.

**Limits.** Only a signature in force on a live build is restored or reported. The witnesses must not have been members when it was ordered, or have renewed their keys since.

**Tests.** [`evidence_is_restored.py`](../../testing/known-bugs/cases/disks/evidence_is_restored.py) and `a_later_detection_restores_evidence_that_every_host_has_lost`.
