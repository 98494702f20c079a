# A fault after its own reply ends the worker, with nothing pipelined

Ids: undo-132. Open.

**Found by** an independent test of [the rule for failing a reply](sent-reply-is-failed.md). It is a regression since commit 485952e9.

**How it shows.** A server sends a status, and then meets a confirmed null pointer in the same request. It outlives `GET 1`, but ends at `GET 75`. It ends at both if it has any shared mapping. It used to outlive all of these. That fix states this cost, but the manual asks for the hook only if clients pipeline.

**Cause.** A reply is failed only if the search by prefix shows that it needed every byte that the fault does. `GET 7` gets the same status, and a shared mapping forbids the search.

**Test.** `testing/known-bugs/run undo-132` is an expected failure.
