# A known attack hides a new one whose fault comes from a timer

Ids: verdict-43. Fixed.

**Found by** an independent test of the path from an attack to a verdict.

**How it showed.** If the detector had stopped another attack just before the timer ran out, the new one got no signature.

**Cause.** After a thread had dropped a client, its transcripts held only that client until it heard from another.

**Fix.** That ends at the thread's next wait too.

**Test.** `a_transcript_ends_with_the_time_until_the_fault_and_with_the_threads_client`, in `recording.rs` of `cordon-compiler`.
