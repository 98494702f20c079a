# An attack gets no signature if its request calls `shm_open` or `sem_open`

Ids: verdict-450. Open.

**Found by** an independent test of fixes to the sandbox.

**How it shows.** A request makes a shared memory object or a named semaphore, and then overruns a block. A detector trips on it, but its detection is refused with 422 and `unchecked`. The same attack behind a new file in `/tmp` is signed. Commit 97854cde does the same, and release 0.2.0 answers `not_an_exploit`.

**Cause.** Both calls make a file in `/dev/shm`, which is not among a build's `SYSTEM_FOLDERS`. With an empty folder for `/dev/shm` in `files`, both replays find the overrun.

**Untried.** Give every build that folder, with [the doubt that `/dev` has](dev-and-logs-count-as-packed.md).

**Test.** `testing/known-bugs/run verdict-450`, an expected failure.
