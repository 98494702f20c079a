# Some variants lie outside what a signature arms

Ids: K5, K8, K9, K10, K20, K21. Open.

A review of the journal and the manual found it. A variant passes if it has both another site and another object (K5), overruns an array in a frame that began while dormant (K8), first flushes the quarantine (K9), spoils only part of a pointer (K20), or reads at most 8 bytes outside an unsigned object (K21). Many unconfirmed faults use up a server's budget for holds, and the next goes ahead at once (K10).

**Cause.** A signature arms only its own site and object, so that an armed server stays fast. The quarantine and the holds are bounded, so that a client cannot exhaust memory or stall the server. Short reads are common in correct programs.

**Failed attempt.** For K8, every dormant function kept records. Its variant was stopped, but dormant frames grew, and a correct recursion on a coroutine's stack of 128 KB crashed with no signature.

| Id | Other failed attempts | What went wrong |
|---|---|---|
| K5 | Any signature made a server watch every object, and the variant was a fault | A program with no name of its own no longer stayed dormant. Every server would be a detector, and the variant would still need its own signature |
| K9 | Addresses never came round, and later blocks got ordinary slots. The test's variant was stopped | A block that was made after those 16 GB could be flushed by 100 others, where it now takes thousands |
| K10 | Holds had no budget, and each signed fault was stopped | Each unconfirmed name then holds its thread for a whole second, and one request can trip dozens |
| K20 | A copy that ended inside a stored pointer was a fault. The test's variant was stopped | So was a correct program that put a short text in a union that had held a pointer. The variant's other accesses all stay inside their objects, so no later check can tell either |
| K21 | A detector reported short reads | That broke the documented order of rules in `a_fault_is_judged_by_the_first_rule_that_applies`. Correct programs make such reads, and each would wait for the committee |

The variants that armed Redis took at 40,000 hosts were [probably short reads](../decisions/requests-that-run-on.md#the-variants-that-redis-took), which is K21.

At b8dea819, one variant of `range-past-end` was taken 30 times among 40,000 hosts. It reads 2 bytes past a stack array of 32, at another site and object than the signature's. Sent four times to an armed Redis, it found zeros there each time.
But the reply also had the array's own 22 bytes that nothing had written, and once those held a pointer. A range that ends inside the array shows them with no fault at all, since uninitialised memory is not checked.

Each bound guards legitimate traffic, and a false block is worse than a missed variant.

**Test.** The tests in `crates/native/compiler/tests/compiler/known_bugs.rs` that name K5, K8, K9 and K20, and those in `crates/tools/cordon/tests/sidecar/main.rs` that name K10 and K21.
