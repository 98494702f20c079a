# A back end is dropped, and runs one request thousands of times

Ids: undo-27. Partly fixed.

**Found by** an independent test of containment.

**How it showed.** A gateway that reconnects sent one attack to its back end about 3,500 times in 5 s.

**Cause.** The back end's answer made it the owner.

**The fix.** A handler keeps its client across a back end's answer. The request runs on, and that client is dropped but not named. If it cannot, the back end's read is failed once. In an event loop the client is unknown, so every second such fault runs on. One that cannot, such as a null pointer, fails each of the server's tries while an allowance lasts, and then ends the worker. The allowance starts at 16, and each read from or write to a client adds 4, up to about 1,024.

Steady traffic from other clients kept that allowance up, and so the loop. So did a try of 16 or more round trips, on [a thread with no clients](consumer-runs-out-of-failures.md). And a read that a search had failed was not counted at all.

**The second fix.** Each failure is also taken from an allowance of 1,024 that traffic does not refill. `back_ends.c` notes which client's input led to each question, in the same turn of the event loop. If that answer is failed, and the server then answers or closes that client, it has given the attack up, and earns 4. A question that is asked again follows no client's input, and earns nothing.

**The cost.** About 1,024 attacks now end a worker whose questions cannot be traced to a client, even if it never asks again. That is one which asks on another thread, or in a later turn without [giving the client up at once](gateway-runs-out-of-failures.md), or takes its jobs from a broker. A server that makes more than four tries ends in time too. A limit with no refill would have done that to every gateway.

**What is left.** A busy server's back end may run the request 1,024 times before the worker ends. A server that asks again only behind each new client's question, and then gives that client up, still earns its tries. No lower limit will do: the expected failure makes the same calls as `a_loop_that_gives_each_attack_three_tries_goes_on`, which must outlive 300 failures.
We tried starting the second allowance at 32 (the commit "Try starting with 32 failures that traffic does not refill"). That ended the busy loop, but also that gateway, and a consumer whose attacks were rare.

**Test.** The scenes with a back end in `containment/owners.c`. The expected failure is `a_back_end_is_not_failed_for_ever`, in `containment/scenes.rs`, which allows 60 tries.
