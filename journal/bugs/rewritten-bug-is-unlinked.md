# A rewritten bug lost its overrides and observations

Ids: tools-33. Fixed.

An independent test of the operator's tools found it. A new build renamed a function and moved its array to the heap. The upgrade signed the bug again as another one, so hosts that had lifted the old entry began to block.

**Cause.** Faults counted as alike only if their objects were of one kind.

**Fix.** A fault of the same class is alike too, if it has the same function or extent. If an observed signature's exploit trips only what may be another bug, the upgrade stops until it is forced. An override cannot follow such a bug, since the command does not know of it.

**Test.** `a_bug_is_followed_to_another_listener_and_another_kind_of_object` in `crates/sandbox/verdicts/tests/servers.rs`.
