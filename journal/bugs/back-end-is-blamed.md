# A back end is dropped, and runs one request thousands of times

Ids: undo-27. Partly fixed.

**Found by** an independent test of containment.

**How it showed.** A gateway that reconnects sent one attack to its back end about 3,500 times in 5 s.

**Cause.** The back end's answer made it the owner.

**The fix.** A handler keeps its client across a back end's answer. The request runs on, and that client is dropped but not named. If it cannot, the back end's read is failed once. In an event loop the client is unknown, so every second such fault runs on. One that cannot, such as a null pointer, still fails each of the server's tries.

**Test.** The last two scenes of `containment/owners.c`. The expected failure is `a_back_end_is_not_failed_for_ever`, in `containment/scenes.rs`.
