# Failing a reply that has arrived undoes the work that followed it

Ids: contain-8, K2, undo-50, undo-70, undo-71, undo-77, undo-81, undo-82. Fixed.

**Found by** a review of the design, and an independent attack on the first fix.

**How it showed.** A server counted a deposit once its receipt had been written. An attack in the same packet made that write fail, and the deposit was lost.

**Cause.** Where answered requests cannot run again, a rewind can reach only the last reply. Nothing says where the answered request ends and the attack begins.

**The first fix.** The attack runs on if it can, and its client is dropped, so its own stores stay too. Otherwise the worker ends, unless nothing has been stored since the reply but on the thread's stack and in new blocks, and no lock or atomic variable has been used. Only then is the reply failed.
Nor does a failed allocation go back to a reply, or an enlargement if a lock, an atomic variable or shared memory was written since.

We first kept failing replies over all private memory, which an ended worker loses anyway. A second attack lost acknowledged work in four more ways: by a failed allocation, after `mremap`, by an enlargement, and by a failure that the server ignored. It also found that an unmapped range still counted as shared.

The price is ended workers: a pipelined null pointer behind a TLS reply, or an overrun of a new block behind work under a lock, now mostly ends one.

That still lost acknowledged work that was kept in a local variable. And an allocation that followed a reply and a commit could still be failed.

**The fix.** A reply is now failed only if it is the attack's own. The search by prefix must show that the fault needs no more input than the reply did, and the event loop must not have run since. To every other request, that write might really have failed. No allocation is failed between a reply and the thread's next input or wait. An enlargement may still repeat work there, which is as if the thread had been slower.

To spare workers, the search covers more: replies of up to 64 KB in place of 4 KB, replies through OpenSSL, and in a process with no threads a fault under a read lock that the answered work had held for writing.

| Design | Workers ended in the differential test's 600 cases |
|---|---|
| The first fix | 134 |
| Tell a loop's index from a count by liveness, or by a trial run | Not built. Neither sees work that would have come after the fault |
| Never fail a reply, with longer and encrypted replies repeated (the commit "Try never failing a reply") | 148 |
| **Fail only the attack's own reply, with the whole wider search** | 123 |

Ten fresh seeds had no wrong case in 6,000, and ended 120 to 138 workers each.

**The cost.** A fault that cannot run on now always ends the worker if it follows a reply that the search cannot repeat, or if the reply needed only a part of the fault's line of text. Armed code copies up to 64 KB of each read's replies, also under TLS. That was not timed.

**Tests.** `containment/replies.c`, `containment/differential.rs`, and `a_connection_under_tls_is_dropped` in `containment/rewinding.rs`.
