# A bug whose revocation was carried over is reported as confirmed

Ids: record-137. Open.

An independent test of the core found it.

**How it shows.** After an import, or a second enrolment of a retired service, the first detection of a revoked bug gets 202. One that comes before its entry gets 200 `covered`, and `cordon events` prints `signature confirmed`. No host blocks the exploit, which is right. Later detections get `revoked`.

**Cause.** A `Bar` leaves the signature `Open`, so it is confirmed, and then ordered as revoked from the start. `is_needed` and `reply_if_known`, in `crates/protocol/host/src/detections/mod.rs`, go by that state and not by the service's `ruling`.

**Test.** [`barred_bug_is_reported.py`](../../testing/known-bugs/cases/upgrades/barred_bug_is_reported.py), an expected failure.
