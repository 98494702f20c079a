# Two imitations of a server gave correct programs false faults

Ids: sandbox-13. Fixed.

**How it showed.** These programs run cleanly under AddressSanitizer, and did in the sandbox until [it imitated a server more closely](unnoticed-differences.md).

- One stored a pointer as four 16-bit numbers, put it together again and wrote through it. The guard would have reported that write. Another hashed an address with `key ^ key >> 48` in two places, and got two hashes.
- One unmapped the first page of a mapping, and later the rest. Its next large `malloc` overlapped another block.

A format with numbered arguments and a capital L in its text, such as `%1$s: Login`, also left a request unchecked.

**Cause.** Any shift or mask that took the top bits of a known address gave zeros, so that a test such as `!(at >> 47)` would hold. The same number read from memory kept its bits.
What was left of a mapping went on the free list of its size class, whose blocks can be larger than that. `printf` took any L for a `long double`.

**Fix.** The top bits are zeros only if they are at once compared with a constant. Unmapped memory is not reused. `printf` knows a `long double` by the argument that was passed.

**Test.** `split` and `hash` in `machine.c`, and two lines of `library.c`, which `crates/sandbox/tests/fidelity.rs` runs natively and in the sandbox.

**Cost.** A request that keeps an address's top bits in a variable [is unchecked](unnoticed-differences.md). Modules have a new format.
