# Frequent attacks end a worker that takes jobs from a broker

Ids: undo-121. Open.

**Found by** a review of [the fix for such workers](consumer-runs-out-of-failures.md). It is what remains of that regression.

**How it shows.** Confirmed null pointers come from a broker with fewer than 16 answered jobs between them. With no clients' traffic, the worker ends once its allowance is spent.

**Cause.** That traffic is the same as [a loop that logs in to a back end and asks it again](back-end-is-blamed.md). If it paid for its own failures, that loop would never end, and a hang is worse than an ended worker.

**Test.** The expected failure is `a_consumer_outlives_frequent_attacks`, in `containment/scenes.rs`.
