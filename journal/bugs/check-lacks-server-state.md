# `check` vouches for a request that depends on a server's state

Ids: K12. Partly fixed.

**Who found it.** A review of the bugs that had been closed as limits.

**How it showed.** `check` gives a plain `allow` to an exploit that needs [an earlier request](exploit-behind-server-state.md), chance, or [many silent ticks](silent-waits.md). It [blocks](blocked-for-want-of-state.md) a request that the server's state makes harmless.

**Cause.** Every replay starts from the state that start-up left.

**Why it is open.** Those three files work through the designs, and each fails: the same bytes are harmless on one server and an attack on another. A server under `cordon run` is not affected.

**Test.** `a_request_that_faults_only_after_another_is_not_called_clean` is an expected failure.

**Back ends.** A raw request finds every back end down, and was allowed if the server then turned it away. Now `check` answers `unchecked` for a request that dials one, as it does for a harness. That includes every request that a proxy passes on. A build carries its own replay library, so a stored one needs `cordon upgrade`. The test is the case `exploit_behind_a_back_end.py`.

A server that also dials with no client, as a health check does, is still believed. So is a replay outside `check`, or evidence whose fixed bug lets it reach a back end would stop each upgrade. The expected failure for that is `a_request_that_faults_only_with_its_back_end_is_not_called_clean`.
