# Two threads' holds add up to nearly two seconds

Ids: undo-260. Fixed.

**Found by** the audit, in which one legitimate request took 1.60 s and so breached S6. A review of the design guessed the cause.

**How it showed.** A detector's agent is paused. Two requests trip different new faults 0.85 s apart, each under a lock. A legitimate request that needs both locks waited 1.80 s, and 0.95 s behind the first alone. The audit's own record was not examined, so nothing proves that its breach was this one. Its server also has threads, locks and such faults.

**Cause.** A server has one second to spend on holds, but a hold was paid for only when it ended. So one that began meanwhile got a whole second too.

**The fix.** A held thread pays every 10 ms. Threads that are held together now reach the same debt, where each used to add its own. So the budget is the time during which any thread is held. One stall lasts at most about 1.1 s, since the budget is earned back meanwhile.

One deadline for every hold that begins before it would have been simpler. But a hold mostly ends early, with its signature, and the next would then have had only the rest of that second.

**The cost.** A new fault that comes late in another's hold gets a shorter hold, as it would have just after it. A held thread wakes 100 times a second.

**Tests.** `testing/known-bugs/run undo-260`, which measures real time, and `a_hold_that_still_lasts_leaves_less_time_for_the_next` in the sidecar's tests.
