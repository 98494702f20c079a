# A host that lacks a build starts its first server unarmed, if it cannot fetch that

Ids: agent-510. Fixed.

**Found by** a tester, on a host that had joined a fleet of 44 with 840 MB of builds.

**How it showed.** The host's log had a signature for a service that it did not hold. It was cut off, or its agent was stopped. That service's first server then started with no signatures, said so, and served the attack. It was armed once the cut had healed. `check` answered 503 meanwhile.

**Cause.** A table of signatures is no use without the faults that the build tolerates, which are in the build's head. A host [fetched that only once the service was used](../decisions/holding-builds.md). In 0.3.0 every host had every build.

**Fix.** Every host keeps the head of each live build, and saves its table. A first version let a few hosts fetch a whole build while one chunk of its head was late, so such a download now asks only a little ahead.

**Test.** [`first_server_of_a_build_that_is_not_held.py`](../../testing/known-bugs/cases/arming/first_server_of_a_build_that_is_not_held.py).
