# A struct that ended in bit-fields got a false signature

Ids: sandbox-1. Fixed.

**How it showed.** `c->readable = 1`, in a struct whose last bit-fields take three bytes, was reported as a write one byte past the block. Every host then blocked the request.

**Cause.** An access was checked with its type's allocation size, which is 4 bytes for an `i24`. A load or a store touches only 3.

**Fix.** An access to an integer is checked as far as it is stored.

**Test.** `a_bit_field_is_checked_only_as_far_as_it_is_stored` in `crates/sandbox/tests/fidelity.rs`. `csmith.rs` runs five random programs, of which three had such a fault, and compares their checksums with a native build's.

**Cost.** The module format changes. CI needs Debian's `csmith`.
