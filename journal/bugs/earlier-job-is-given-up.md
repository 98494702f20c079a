# An earlier job is given up for an attack

Ids: undo-267. Open.

**Found by** a review, as a lead from reading.

**How it shows.** A server runs a legitimate job, and then an attack that follows a null pointer without allocating. No read can be failed, and nothing has committed between the two. So Cordon runs both again with the job's allocation failing. The server records that job as failed, meets the attack again, and ends. A crash at the fault would have left no such record.

**Cause.** [A failed allocation is taken back](refusal-outlives-its-request.md) if the fault recurs, but only until the next commit. Up to that commit, a server that gives up the attack makes the same calls as one that gives up another job. In C++, throwing `std::bad_alloc` commits.

**A failed attempt.** We failed an allocation only if its client was certain (the commit "Try failing only a known client's allocation"). The job then stayed. But every null pointer in a job from a queue ended its worker, even if the allocation was the attack's own, and four other tests and scenes failed. That loses the whole queue at each attack, where this bug needs an attack that allocates nothing.

**A second failed attempt.** We let the allocation fail, but took that back and ended the worker if the run then wrote to a file, with its client unknown (the commit "Try letting no failed allocation of an unknown client reach a file"). The false record was gone. But a worker that notes every job in a journal then ended at its first attack, though the allocation was the attack's own: `a_worker_that_keeps_a_journal_outlives_an_attack`, in `containment/remedies.c`. A record that follows any other commit, or goes to a back end, would also have stayed.

Only running on past that write shows whether the fault recurs. A trial that pretends to write was not built: it would stop at the next commit of any other kind, and if it could not then be undone, it would have lost a write.

**Test.** The expected failure `an_earlier_job_is_not_given_up_for_an_attack`, in `containment/scenes.rs`.
