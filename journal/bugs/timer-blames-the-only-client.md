# A loop with one connection blames its client for a timer's fault

Ids: undo-122. Partly fixed.

**Found by** an independent review of [the fix for timed reads](select-forgets-the-client.md), which brought it from `poll` to `select`.

**How it showed.** A server answered its client, waited for that connection alone, and then overran an array in a timer. The client was dropped.

**Cause.** Such a wait counted as part of the client's handler.

**The fix.** If the thread sleeps in a wait for an answered client's input, and none comes, the work that follows is nobody's, as in any event loop.

Two other waits only cast doubt: one that does not sleep or finds input, since a handler may glance at its connection between pipelined requests, and a silence that follows an unanswered message. The client is then not named, and is dropped only if the server writes to it before reading from it again. An empty write does not count, which is why an earlier attempt had failed.

**The cost.** An attack that the server answers, sleeps over, and then runs is now [served](unowned-attack-is-served.md).

**What is left.** In the two doubtful cases, a timer that faults and then writes to the client makes the same calls as that client's own attack, so it is taken for one.

**A failed attempt.** We deleted the doubt, and let both waits end the request (the commit "Try ending a request at every doubtful wait"). The heartbeat then arrived. But an attack whose handler had waited ran on and was answered, as `an_attack_is_not_answered_because_its_handler_has_waited` shows. One of its shapes makes exactly the expected failure's calls, so no rule that goes by calls can pass both.

**Tests.** `a_timer_is_not_the_only_clients_work` and the three scenes after it, in `containment/owners.c`. The expected failure is `a_heartbeat_after_a_glance_is_no_reply`, in `containment/scenes.rs`.
