# A loop with one connection blames its client for a timer's fault

Ids: undo-122. Open.

**Found by** an independent review of [the fix for timed reads](select-forgets-the-client.md), which brought it from `poll` to `select`.

**How it showed.** A server answered its client, waited for that connection alone, and then overran an array in a timer. The client was dropped.

**Cause.** Such a wait counted as part of the client's handler.

**A failed attempt.** We set `owned_by_loop` at a wait for more input from an answered client. A scene that demanded that the client be neither named nor dropped still failed. We did not find out which of the two remained, so this is worth another try.

**Test.** The expected failure is `a_timer_is_not_the_only_clients_work`, in `containment/scenes.rs`.
