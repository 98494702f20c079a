# A server whose `main` calls `pthread_exit` cannot be built as a service

Ids: clients-136. Open.

**Found by** an independent test of protected servers.

**How it showed.** `main` started the threads that serve, and called `pthread_exit`. After about 90 s, `cordon service build` failed with `the snapshot gave no confined replay: Ended`. With `pthread_join` it succeeds.

**Cause.** Not traced. The snapshot seems to need the process's first thread.

**Left to try.** Let the first thread wait for ever in a replay, in place of ending.

**Test.** [`main_thread_exits.py`](../../testing/known-bugs/cases/sandbox/main_thread_exits.py), an expected failure.
