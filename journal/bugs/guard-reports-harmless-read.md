# The guard turned a harmless read into a signature, and hid a short one

Ids: agent-9, sandbox-10. Fixed.

**How it showed.** A service had one true signature. Its first legitimate request that read 31 bytes too far was reported by the guard, and every host then blocked such requests.
The other way round, a variant that read 16 bytes past another object got a plain `allow`.

**Cause.** The guard had only two answers for a faulting read, and chose by its length. No length tells a harmless read from an attack.

**Fix.** By default the guard reports no read of any length or kind. It answers `unchecked`, with the reason `faulting_read`, and logs where the read is. `short_read_bytes` has no
default any more: setting it asks the guard to report longer reads, and the shorter ones are still `unchecked`. A call through a bad pointer is not a read, and is still reported.
A host with `hold = false` now marks the faults that it does not report, too.

**Test.** `by_default_a_faulting_read_is_unchecked_and_logged_until_a_detector_reports_it` in `crates/tools/cordon/tests/holding.rs`, and
`no_read_is_reported_unless_the_service_asks_and_none_is_hidden` in `crates/sandbox/tests/reads.rs`.

**Cost.** With `--fail open` and the defaults, a variant that only reads, from an object with no signature, passes until a detector reports it. Before, that was so only up to 16 bytes.
With `--fail closed`, a legitimate request with a harmless read that `benign/` lacks is refused on that host, where a short one used to pass. The module's format changed, and unchecked replies have a `reason`.

**What is left.** A fault that follows from such a read's manufactured value is [a bug of its own](signature-from-a-guess.md).
