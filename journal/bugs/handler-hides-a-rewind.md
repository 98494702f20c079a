# A signal's handler hides a rewind from the load that it interrupts

Ids: undo-265. Fixed.

**Found by** a review, as a lead from reading.

**How it showed.** A thread had loaded a counter that an attack had raised, and waited for that attack's rewind. A signal's handler then loaded another volatile variable. The thread kept the count that had been undone.

**Cause.** A thread loads again if there has been a rewind since it last looked, and the handler's look counted as its own.

**The fix.** Each depth of handler remembers its own last look.

**Test.** `it_loads_again_even_if_a_signals_handler_has_loaded_first`, in `containment/sightings.c`.
