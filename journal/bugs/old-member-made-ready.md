# A retired committee could make one of its members ready on an old log, with no term key

Ids: network-12. Fixed.

**How it showed.** A member came back with a disk and keys from a term that had since ended. 2f of its former colleagues answered its recovery query with the old height, and it
became ready. They were ordinary hosts by then, of which any number may lie, and they needed only their link keys.

**Cause.** A member took its readiness from the answers to its recovery query, which bear no seal. Only an ordinary host needed a freshness certificate.

**Fix.** The answers now only let a member vote. Every host needs a freshness certificate to be ready, and that takes 2f+1 term keys, which correct members erase.
[Members that keep those keys](kept-term-keys.md) are another matter.

**Test.** `no_answers_make_a_member_ready` in `crates/protocol/host/tests/host/recovery_query.rs`.

**Cost.** A member that starts is ready one round trip later, since it [serves itself first](members-serve-the-same-callers.md). It votes as soon as before. One that has lost its term key is not ready while f others are down.
An answer to a recovery query has two fields fewer.
