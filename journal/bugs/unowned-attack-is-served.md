# A stopped overrun with no known client is served

Ids: contain-11, K4. Open.

**Found by** a review of the design.

**How it showed.** An overrun in a later turn, or on a thread that read no socket, runs on in an enlarged array and is answered. An overlong text may stay in a global.

**Cause.** Nothing says whose request it is.

**Why it is open.** Guessing [dropped innocent clients](last-reader-is-blamed.md). The hook lets the program say.

**Test.** The expected failure `an_attack_in_a_later_turn_is_dropped`, in `containment/scenes.rs`.
