# An override of a reused number lifts nothing if the agent is down

Ids: tools-161. Fixed.

**Found by** an independent test of the fixes to overrides.

**How it shows.** An overridden entry is lost with the end of the log, and another bug gets its number. An override of that number, given while the agent is down, is said to hold from the next start. The host then lists the entry as overridden, and still blocks by it. Giving the command again while the agent runs mends it.

**Cause.** With no answer from the agent, `Overrides::add_entry` changes nothing. The number still has the note of the lost bug, so `note_bugs` passes over it.

**Fix.** An entry that is given without its bug is marked as pending. It goes by its number until the agent notes the bug. The earlier bug stays lifted too, since nobody has cleared it.

**Test.** [`override_of_a_reused_number.py`](../../testing/known-bugs/cases/upgrades/override_of_a_reused_number.py).
