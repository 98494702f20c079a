# A bug whose revocation was carried over is reported as confirmed

Ids: record-137. Fixed.

An independent test of the core found it.

**How it shows.** After an import, or a second enrolment of a retired service, the first detection of a revoked bug gets 202. One that comes before its entry gets 200 `covered`, and `cordon events` prints `signature confirmed`. No host blocks the exploit, which is right. Later detections get `revoked`.

**Cause.** A `Bar` leaves the signature `Open`, so it is confirmed, and then ordered as revoked from the start. `is_needed` and `reply_if_known`, in `crates/protocol/host/src/detections/mod.rs`, go by that state and not by the service's `ruling`.

**A failed attempt.** With both going by the ruling too, the case passed. But the simulator then failed four of its fixed seeds, one with `Verified: h9 answers Revoked`, and it is not known whether its checker or the change is wrong. The control of `earlier_export_after_allow.py` also waited for the 202.

**Fix.** The agent's guard already answers for a bug that another name's ruling decides, before the host sees it. It now does so for a bar too, so the protocol is unchanged. A host that has yet to hear of the bar can still get the bug an entry, and `cordon events` no longer calls that a confirmation.

**Test.** [`barred_bug_is_reported.py`](../../testing/known-bugs/cases/upgrades/barred_bug_is_reported.py).
