# A read that began just before its object could be of any length

Ids: sandbox-3. Fixed.

**How it showed.** A read of 60,000 bytes from offset -1 of a 64-byte block had the extent 1. It passed as a short over-read, or was tolerated if a benign request read the byte before the block.

**Cause.** An access with a negative offset was measured only by that offset.

**Fix.** An access that leaves its object on both sides is recorded as two faults, each with its own extent, and each must be tolerated by itself.

**Test.** `a_tolerated_read_before_an_object_does_not_excuse_reading_past_its_end` in `crates/sandbox/tests/reads.rs`.

**Cost.** `cordon service replay` lists two faults for such an access.
