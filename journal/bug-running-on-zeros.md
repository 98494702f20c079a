# A stopped request that runs on can act on the zeros that it was given

Ids: contain-5. Open.

**How it shows.** A worker thread copies a freed session, and compares the copy's password with a client's. The copy is [wiped](bug-freed-block-is-shown.md), so an empty password is accepted, which the old bytes would have refused.

**Cause.** `cordon_wipe` in `checks/wiping.c` keeps text from becoming empty only if the read is that text alone. It cannot tell a struct's text from its numbers, and no number is safe for every program.
By the code, though we have not shown them, the same goes for a user id that becomes 0, and for a divisor or a length that is used in another function than the one that read it.
Likewise, a [shortened copy](containment.md) still gives zeros to another client's job, if the thread takes that job with no read or lock, and its first copy begins exactly where the attacker's ended.

**What a fix would need.** Either the types of a copied struct's fields, or ending the worker whenever a wiped value could reach a decision.

**Test.** `known_bugs` in `crates/native/compiler/tests/containment/leaking.rs`.
