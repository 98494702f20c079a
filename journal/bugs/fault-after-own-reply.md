# A fault after its own reply ends the worker, with nothing pipelined

Ids: undo-132. Partly fixed.

**Found by** an independent test of [the rule for failing a reply](sent-reply-is-failed.md). It is a regression since commit 485952e9.

**How it shows.** A server sends a status, and then meets a confirmed null pointer in the same request. It outlives `GET 1`, but ends at `GET 75`. It ends at both if it has any shared mapping. It used to outlive all of these.

**Cause.** A reply is failed only if the search by prefix shows that it needed every byte that the fault does. `GET 7` gets the same status, and a shared mapping forbids the search.

**A failed attempt.** We took a reply for the attack's own if the fault came by the end of its line. A server with several requests on a line then lost an acknowledged count, as `nor_is_the_last_of_several_replies_on_that_line` in `containment/replies.c` shows. To the runtime, `GET 75` is the same as an answered `GET 7` and an attack `5`. With no search, it cannot even tell one line from two. The rule stays, since the bug that it mends lost acknowledged work, and so was worse.

**The fix.** In a process with no threads, an anonymous mapping forbids the search only once a fork has shared it. Until then it is private memory. With threads, another could fork while answered work is undone.

**What is left.** `GET 75`, and any mapping that another process may have or that outlives this one.

**Tests.** Three scenes with mappings in `containment/replies.c`. `testing/known-bugs/run undo-132` is an expected failure.
