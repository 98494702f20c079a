# About 1,000 attacks end a gateway that never asks again

Ids: undo-280. Open.

**Found by** an independent test of fixes to the runtime. It is a regression since commit 5eddbafc.

**How it shows.** An event loop queues each question, and writes it once the back end is writable, as asynchronous client libraries do. An attack's answer leads to a confirmed null pointer. The gateway closes that client and never asks again. Its worker ends at the 1,026th attack, within 3 s. At 35448d4e it outlived 2,500.

**Cause.** It is the cost of [the second allowance](back-end-is-blamed.md). Each wait forgets the latest client, so a question in a later turn is nobody's, and giving that client up earns nothing.

**Test.** The case `gateway_runs_out_of_failures.py`, an expected failure.
