# A sandbox does not start while its user has many descriptors in flight

Ids: verdict-350. Open.

**Found by** a run of CI beside the demo's 2,000 hosts, as the same user.

**How it shows.** `cordon service build` failed with "the replay library cannot reach the supervisor: error 109". Without the demo, 2,335 builds of that server passed.

**Cause.** Linux counts a user's descriptors in flight across the machine, and refuses to send more once they exceed the sender's limit on open files. A sandbox's limit is 2,048, and its replay library sends descriptors as it starts.

**Why it is open.** No fix has been tried. The supervisor could send those descriptors instead, or take them with `pidfd_getfd`.

**Test.** `testing/known-bugs/run verdict-350`, an expected failure.
