# A stopped overrun with no known client is served

Ids: contain-11, K4. Open.

**Found by** a review of the design.

**How it showed.** An overrun in a later turn, or on a thread that read no socket, runs on in an enlarged array and is answered. So does one in a loop that has read from another client in the same turn and not answered it, once something has committed. `containment/histories.rs` shows that, also with the hook, which comes after the enlarged array. An overlong text may stay in a global.

**Cause.** Nothing says whose request it is.

**Why it is open.** Guessing [dropped innocent clients](last-reader-is-blamed.md). The hook lets the program say.

**A failed attempt.** We made the narrowest guess: if exactly one client has been read from and not answered, it is dropped (the commit "Try dropping the only unanswered client"). A client that had sent half a request was then dropped for a timer's fault, and so was one whose request had forked a helper. The differential test had a wrong case. An attacker could also avoid the guess with half a request on a second connection.

**Test.** The expected failure `an_attack_in_a_later_turn_is_dropped`, in `containment/scenes.rs`.
