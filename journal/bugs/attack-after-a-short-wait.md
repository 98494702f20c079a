# An attack is answered after its handler has waited briefly

Ids: undo-282. Open.

**Found by** an independent test of fixes to the runtime. It is a regression since commit 5aaa1618.

**How it shows.** A handler acknowledges a request, polls its client for 10 ms in case it cancels, and then does the work. A confirmed overrun of an array or a block runs on in an enlarged one. Its client gets the reply, and stays connected. 35448d4e dropped that client.

**Cause.** It is the cost of [the fix for timers](timer-blames-the-only-client.md). A wait that times out after any reply ends the handler, so the next write to that client no longer shows whose the fault was.

**A failed attempt.** We let such a wait only cast doubt on the client, as a glance does (the commit "Try only doubting a client after a wait that has timed out"). The attacker was then dropped. But so was an innocent client, whose server sent it a heartbeat after a timer's fault: `nor_is_one_that_sends_it_a_heartbeat`, in `containment/owners.c`.

That scene makes the same calls as this case: a read, a reply, a wait that times out, the fault and a write. So no rule that goes by calls can pass both. Nor can a search show whether the fault needs the client's input, since the wait has committed. Dropping an innocent client is worse than answering an attack that has overwritten nothing, so the rule stays.

**Test.** The case `attack_after_a_short_wait.py`, an expected failure.
