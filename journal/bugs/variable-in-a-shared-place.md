# A signed use after a scope spoiled the variable that had taken its place

Ids: cc-260. Fixed.

**Found by** the seeded comparison with AddressSanitizer, in 13 of its 768 uses of dead objects.

**How it showed.** A write to a 1,500-byte variable after its scope was signed. A variant that first entered another scope changed that scope's variable, with no fault.

**Cause.** Large variables whose scopes never overlap [share a place](frames-are-the-sum-of-their-scopes.md), so the dead variable's address was a live one's.

**Fix.** A variable that shares its place, and that a signature names for a use after its scope, moves out as an array does for [its room](../decisions/stack-room.md). That costs 32 KB of stack in each such call.

A variable that gets no room stays where it is, as on a coroutine's stack or in a call that began before arming. A read after a scope is no fault, so it gets no signature. Both remain parts of [checks-6](native-checks-gaps.md).

**Test.** `crates/native/compiler/tests/containment/lifetimes.rs`.
