# A rewind goes into frames that an exception has left

Ids: undo-39. Fixed.

**Found by** an independent test of the core.

**How it showed.** One destructor replied, a later one faulted, and the server aborted.

**Cause.** Frames are saved at returns, and an exception makes none.

**The fix.** Every landing pad and every resumption of unwinding commits.

**Test.** `no_rewind_goes_into_a_frame_that_an_exception_has_left`, in `containment/objects.cpp`.
