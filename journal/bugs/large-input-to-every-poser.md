# A detector sent a large input to every host that posed as a detector

Ids: network-28. Fixed.

**How it showed.** In virtual time, 120 liars said that they had detected a bug. Its true detector sent them 129 copies of an input of 4 MiB within 200 ms. That is 540 MB, or over 4 s at 1 Gbit/s.

**Cause.** The [last-chance batch](false-detectors.md) brought this in. It took no account of the input's size.

**Fix.** Only an input of up to 64 KiB goes to all who are named at once. A larger one goes in the usual batches, of which the first has 34.

**Cost.** Forty such liars can again delay an exploit of over 64 KiB that cannot be trimmed.

**Test.** `liars_who_pose_as_detectors_draw_a_large_input_only_a_batch_at_a_time`, in `crates/protocol/host/tests/host/admission/silence.rs`.
