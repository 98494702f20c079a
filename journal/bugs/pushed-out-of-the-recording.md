# An attacker can keep its attack from being signed

Ids: K6. Partly fixed.

**Found by** a review of the journal.

**How it showed.** Input of a closed connection is forgotten after 2 MB more, so a flood between the halves of an attack loses the first. An attack that needs thousands of different reads can also [outlast the search](../decisions/minimiser.md).

**Cause.** The recording and the search are bounded, and the attacker chooses the input.

**Fix.** [Closed connections of each kind are spared](../decisions/recorder.md#closed-connections), so ordinary traffic no longer does this. A flood of the attack's own kind still does. Any bound can be outrun.

**Test.** `recordings/pushed_out_of_the_recording.py` in `testing/known-bugs/cases`.
