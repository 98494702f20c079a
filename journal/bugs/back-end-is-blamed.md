# A back end is dropped, and runs one request thousands of times

Ids: undo-27. Partly fixed.

**Found by** an independent test of containment.

**How it showed.** A gateway that reconnects sent one attack to its back end about 3,500 times in 5 s.

**Cause.** The back end's answer made it the owner.

**The fix.** A handler keeps its client across a back end's answer. The request runs on, and that client is dropped but not named. If it cannot, the back end's read is failed once. In an event loop the client is unknown, so every second such fault runs on. One that cannot, such as a null pointer, fails each of the server's tries while an allowance lasts, and then ends the worker. The allowance starts at 16, and each read from or write to a client adds 4, up to about 1,024.

**What is left.** Steady traffic from other clients keeps the allowance up. So does a try of 16 or more round trips, on [a thread with no clients](consumer-runs-out-of-failures.md). A fixed limit would end the loop, but repeated attacks look the same, and could then end a server that never asks again.

**Test.** The scenes with a back end in `containment/owners.c`. The expected failure is `a_back_end_is_not_failed_for_ever`, in `containment/scenes.rs`.
