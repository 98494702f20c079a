# A `memcpy` to or from a local variable was not checked

Ids: user-1. Fixed.

An independent test that protected twenty real servers found it. `char head[24]; memcpy(head, packet, n);` got no signature if nothing else was given the array's address. Planted overruns of that kind passed in stunnel and chrony.

**Cause.** The pass keeps a variable off the runtime's record if it can check every access on the spot. It counted a copy of variable length as such an access, but then left that copy to the runtime, which also looks for an overlap.

**Fix.** Such a variable now goes on record. It does not count as escaping, so a far index into it is still a fault at any site. Its function pays for a record and padding while armed, as it would for `strcpy`. No key changes.

**Test.** `overruns.rs` in `crates/native/compiler/tests/compiler` tries five kinds of object and six kinds of access under three sets of flags, with and without another use of the object.
