# Failing a reply that has arrived undoes the work that followed it

Ids: contain-8, K2, undo-50, undo-70, undo-71, undo-77, undo-81, undo-82. Partly fixed.

**Found by** a review of the design, and an independent attack on the first fix.

**How it showed.** A server counted a deposit once its receipt had been written. An attack in the same packet made that write fail, and the deposit was lost.

**Cause.** Where answered requests cannot run again, a rewind can reach only the last reply. Nothing says where the answered request ends and the attack begins.

**The fix.** The attack runs on if it can, and its client is dropped, so its own stores stay too. Otherwise the worker ends, unless nothing has been stored since the reply but on the thread's stack and in new blocks, and no lock or atomic variable has been used. Only then is the reply failed.
Nor does a failed allocation go back to a reply, or an enlargement if a lock, an atomic variable or shared memory was written since.

We first kept failing replies over all private memory, which an ended worker loses anyway. A second attack lost acknowledged work in four more ways: by a failed allocation, after `mremap`, by an enlargement, and by a failure that the server ignored. It also found that an unmapped range still counted as shared.

The price is ended workers: a pipelined null pointer behind a TLS reply, or an overrun of a new block behind work under a lock, now mostly ends one.

What is left is acknowledged work that is kept in a local variable. Counting the stack too would end the worker at nearly every such fault. By reading, a checkpoint at an allocation can also repeat or fail work that follows a reply, in private memory.

**Test.** `containment/differential.rs`. The expected failure is `work_that_follows_its_reply_stays`, in `containment/scenes.rs`.
