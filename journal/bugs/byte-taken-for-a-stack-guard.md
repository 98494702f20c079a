# One byte of data took the room from all of OpenSSL's arrays

Ids: checks-70. Fixed.

A rerun of the examples' trials found it. OpenSSL's `long-name` ended a detector's worker, which 0.2.0 did not.

**Cause.** [The fix of cc-34](rooms-trip-a-stack-guard.md) gives unnamed arrays no room in a program that measures its stack. It took any `char` whose address is stored, and which its function never reads, for such a measure. OpenSSL passes one byte to its encoder in that way.

**Fix.** A byte that is given a computed value is data. This is still a guess: a byte that only gets a constant, or that another function fills, counts as a measure, and the program then has less room.

**Test.** `arrays_get_room_although_a_byte_of_data_is_lent_by_its_address` in `crates/native/compiler/tests/compiler/overruns.rs`.
