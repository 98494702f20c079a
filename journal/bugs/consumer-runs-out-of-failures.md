# A worker that takes jobs from a broker ends after a few attacks

Ids: undo-134. Fixed.

**Found by** an independent test of [the allowance for failing a back end](back-end-is-blamed.md). It is a regression since commit 485952e9.

**How it shows.** A worker connects to a broker, and reads its jobs from it. Each confirmed null pointer comes once, after 20 good jobs. The worker ends at the 25th. It used to outlive all 100.

**Cause.** Only a client's traffic adds to `failures_left` in `owner.c`. Neither time nor a job that ends well does.

**The fix.** A thread that has never had a client earns one failure for each 16 inputs in a row that it answers. [More frequent attacks](frequent-attacks-end-a-consumer.md) still end it, and so do about 1,024 in all.

**Test.** `testing/known-bugs/run undo-134`, and the scene with a login in `containment/owners.c`.
