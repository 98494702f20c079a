# Failing a reply that has arrived undoes the work that followed it

Ids: contain-8, undo-50, undo-70, undo-71, undo-77. Partly fixed.

**Found by** a review of the design, and an independent attack on the first fix.

**How it showed.** A server counted a deposit once its receipt had been written. An attack in the same packet made that write fail, and the deposit was lost.

**Cause.** Where answered requests cannot run again, a rewind can reach only the last reply. Nothing says where the answered request ends and the attack begins.

**The fix.** The attack now runs on if it can, and its client is dropped, so its own stores stay too. A reply is failed only if the worker would otherwise end, and never if shared memory has been written since. A second attack showed that the same must hold for a failed allocation, and after `mremap`, and that an unmapped range must be forgotten. So the loss is still there for a fault such as a null pointer, in private memory, which an ended worker would lose whole. Taking the handler's return for the boundary was rejected, since inlining hides it.

**Test.** `containment/differential.rs`. The expected failure is `work_that_follows_its_reply_stays`, in `containment/scenes.rs`.
