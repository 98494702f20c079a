# About 1,000 attacks end a gateway that never asks again

Ids: undo-280. Fixed.

**Found by** an independent test of fixes to the runtime. It is a regression since commit 5eddbafc.

**How it showed.** An event loop queues each question, and writes it once the back end is writable, as asynchronous client libraries do. An attack's answer leads to a confirmed null pointer. The gateway closes that client and never asks again. Its worker ends at the 1,026th attack, within 3 s. At 35448d4e it outlived 2,500.

**Cause.** It is the cost of [the second allowance](back-end-is-blamed.md). Each wait forgets the latest client, so a question in a later turn is nobody's, and giving that client up earns nothing.

**The fix.** A failure is also paid back if the server answers or closes a client before it reads, waits or asks again, and that client's unanswered request is older than the failed question. That earns one failure, so it pays for no further try. A request can pay only once, so a loop that tells its client of each try still ends.

We did not trace a question by the server's wish to write. That shows only at the next `poll`, when a repeated question and another client's look the same.

**The cost.** A gateway that queues its questions still ends in time if it makes several tries, reconnects before it gives the client up, or sends its error only in a later turn. A loop that asks for ever lasts longer if some of its failures are followed at once by a reply to an older request, and has no limit if all are. Each write to a back end now adds to a counter that threads share, which was not timed.

**Tests.** The case `gateway_runs_out_of_failures.py`. In `containment/owners.c`, `so_does_one_that_asks_in_a_later_turn`, and the three loops after it, which must still end.
