# A member that had resigned kept a dead one from being replaced

Ids: core-30. Fixed.

An independent attack on the fix that lets unfit members resign found it. That fix had caused it.

**How it showed.** A fleet had seven hosts and four seats. One member had no sandbox, and another died. Neither was replaced, and the fleet stayed `PAUSED`.

**Cause.** Members voted for replacements only if the fleet had spare hosts for every silent or resigned seat. There was one for two.

**Fix.** A fleet that cannot fill them all fills as many as it needs to confirm again, the silent ones first. The next committee cannot tell that the replaced host is still down, so it tries the remaining seat too. Its nominees refuse, which uses up the term's substitutes, as it does when two members of such a fleet die in turn.

**Test.** The simulator's `one_spare_host_is_enough_to_resume_with_f_plus_one_useless_members`.
