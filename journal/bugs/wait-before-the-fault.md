# A fault that comes 2 s after the last read gets no signature

Ids: verdict-33. Fixed.

**Found by** an independent test of the path from an attack to a verdict.

**How it showed.** A bug in the handler of an idle time-out was never reproduced.

**Cause.** A transcript ended at the last read, and a replay's client leaves 1.7 s later.

**Fix.** It ends with a pause up to the fault.

**Test.** `a_transcript_ends_with_the_time_until_the_fault_and_with_the_threads_client`, in `recording.rs` of `cordon-compiler`.
