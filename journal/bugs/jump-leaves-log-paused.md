# A jump out of a signal's handler ends all checkpoints

Ids: undo-112. Fixed.

**Found by** a review of the runtime.

**How it showed.** After a handler had left by a `siglongjmp` that the pass did not see, the next attack ended the worker.

**Cause.** The handler's pause ended only at its return, or at a direct jump in checked code.

**The fix.** The wrapper of each jump ends it too, if the target is outside the handler.

**Test.** `checkpoints_resume_after_unchecked_code_jumps_out_of_a_handler`, in `containment/calls.c`.
