# A server that uses a descriptor above 1,023 does not build

Ids: verdict-148. Open.

**Found by** following the leads of an independent attack on the sandbox.

**How it showed.** Start-up raised its limit and called `dup2(2, 5000)`. That failed in the sandbox, and the server gave up.

**Cause.** The numbers from 1,024 on are [the replay library's](descriptors-beyond-the-limit.md).

**Why it is open.** No fix was attempted. A host need allow only 2,048 descriptors, so higher ones would have to be translated in every call.

**Test.** `a_server_may_use_a_high_descriptor`, an expected failure.
