# Frequent attacks end a worker that takes jobs from a broker

Ids: undo-121. Open.

**Found by** a review of [the fix for such workers](consumer-runs-out-of-failures.md). It is what remains of that regression.

**How it shows.** Confirmed null pointers come from a broker with fewer than 16 answered jobs between them. With no clients' traffic, the worker ends once its allowance is spent.

**Cause.** That traffic is the same as [a loop that logs in to a back end and asks it again](back-end-is-blamed.md). If it paid for its own failures, that loop would never end, and a hang is worse than an ended worker.

**A failed attempt.** Real jobs differ, so we let a failure pay for itself if the back end had sent other bytes since the last one than before it (the commit "Try letting a new conversation pay for a back end's failure"). A consumer of numbered jobs then outlived 60 attacks. But a loop whose login has a salt, as a database's has, was not ended in 60 tries either, and so would repeat its request at the back end.

We also deleted the allowance that traffic refills, and kept only the one of 1,024 (the commit "Try one allowance for a back end's failures"). The consumer then lived. But two loops in quiet servers were no longer ended within 60 and 100 tries, and each try runs the attack at the back end again.

Any consumer now also ends after about 1,024 such attacks, [however rare](back-end-is-blamed.md).

**Test.** The expected failure is `a_consumer_outlives_frequent_attacks`, in `containment/scenes.rs`.
