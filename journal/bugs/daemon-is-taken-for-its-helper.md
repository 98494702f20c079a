# A daemon was shown under its helper's build

Ids: clients-60. Fixed.

**Found by** an independent test of the fixes to arming.

**How it showed.** A server started a piped logger, and then left its first process. Its build was shown as not enrolled.

**Cause.** The sidecar took the oldest living process for the server, and its program for the next version.

**Fix.** It prefers a process that runs the program which `cordon run` executed.

**Test.** `a_daemon_is_not_taken_for_its_older_helper`, in `crates/tools/cordon/tests/sidecar`.
