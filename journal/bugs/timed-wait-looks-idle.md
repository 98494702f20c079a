# A replay can be taken for finished as a timed wait runs out

Ids: verdict-264. Fixed.

**Found by** [the comparison of imitated calls](imitations-that-differ.md), which failed once on a loaded machine.

**How it showed.** A harmless request that waited on a futex with a time-out was now and then `unchecked`. One that waited 3,000 times always was.

**Cause.** Once the virtual time had come, the library made the real call with a time-out of zero. The kernel still sleeps for its timer's slack of 50 µs. The supervisor could see the thread asleep with no deadline, and end the replay.

**Fix.** The library compares the futex's word itself, and makes no call.

**Test.** The case of 3,000 waits in `every_call.c`.
