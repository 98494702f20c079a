# An earlier job is given up for an attack

Ids: undo-267. Open.

**Found by** a review, as a lead from reading.

**How it shows.** A server runs a legitimate job, and then an attack that follows a null pointer without allocating. No read can be failed, and nothing has committed between the two. So Cordon runs both again with the job's allocation failing. The server records that job as failed, meets the attack again, and ends. A crash at the fault would have left no such record.

**Cause.** [A failed allocation is taken back](refusal-outlives-its-request.md) if the fault recurs, but only until the next commit. Up to that commit, a server that gives up the attack makes the same calls as one that gives up another job. In C++, throwing `std::bad_alloc` commits.

**A failed attempt.** We failed an allocation only if its client was certain (the commit "Try failing only a known client's allocation"). The job then stayed. But every null pointer in a job from a queue ended its worker, even if the allocation was the attack's own, and four other tests and scenes failed. That loses the whole queue at each attack, where this bug needs an attack that allocates nothing.

**Test.** The expected failure `an_earlier_job_is_not_given_up_for_an_attack`, in `containment/scenes.rs`.
