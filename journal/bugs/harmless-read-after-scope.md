# A harmless read after a variable's scope ended every server

Ids: user-5, cc-61. Fixed.

An independent test that protected twenty real servers found it. Unchanged PgBouncer logs a string whose block has just ended. Its first legitimate client got that signed, and every server then ended whenever a client left.

**Cause.** Any access after a scope's end was a fault.

**Fix.** In a server, a read that stays inside such a variable is no fault while its function is running. The variable keeps its place in a checked frame, and a write to it is still a fault, so the read can reveal nothing else. A harness stays as strict as AddressSanitizer. Only variables of similar sizes [share a place](frames-are-the-sum-of-their-scopes.md), because an attack on this fix showed such a read overrunning a small variable that had taken the buffer's place (cc-61). A read beyond a similar variable's end is still a fault. A server must be compiled again to gain this.

**Test.** `a_read_just_after_a_scope` in `crates/native/compiler/tests/programs/ordinary.cpp`.
