# A server whose `main` calls `pthread_exit` cannot be built as a service

Ids: clients-136. Fixed.

**Found by** an independent test of protected servers.

**How it showed.** `main` started the threads that serve, and called `pthread_exit`. After about 90 s, `cordon service build` failed with `the snapshot gave no confined replay: Ended`. With `pthread_join` it succeeds.

**Cause.** The replay library read its descriptors and mappings in `/proc/self`, which describes the main thread. That has none once it has ended.

**Fix.** It reads those of the calling thread.

**Test.** [`main_thread_exits.py`](../../testing/known-bugs/cases/sandbox/main_thread_exits.py).
