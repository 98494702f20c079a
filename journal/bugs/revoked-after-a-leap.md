# No revocation let a request pass whose fault came of the leap of years

Ids: sandbox-29. Fixed.

**How it showed.** A legitimate request tripped a bug only [because years seem to pass after start-up](blocked-after-a-leap.md). Its service blocked unchecked requests.
An operator revoked the bug's signature. The exploit then passed, and the legitimate request was still refused.

**Cause.** The fix of sandbox-21 dropped the fault's names and called the request over budget, which no command can undo. If the bug had no signature, the event log also lost its record of the request.

**Fix.** The outcome keeps those names apart, with the names of what the request trips after a recent start-up. The request is unchecked unless all of those bugs are revoked or overridden.
So revoking the fault of an old server does not give a plain `allow` to a request that trips a confirmed bug on a young one.

**Test.** `testing/known-bugs/cases/sandbox/revoked_after_a_leap.py`, and `a_bug_that_only_a_young_server_reaches_is_not_forgotten_with_the_fault_of_an_old_one` in `crates/sandbox/tests/clock.rs`.

**Cost.** None. The reason that the guard gives is now `unknown_bytes`, or `faulting_read` if the bug has no signature.
