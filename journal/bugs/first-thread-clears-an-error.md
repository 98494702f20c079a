# A replay's first thread makes `dlerror` forget

Ids: verdict-420. Fixed.

**Found by** an independent test of [the fix for a refused thread](replay-refused-a-thread.md), which caused it. No release has it.

**How it showed.** A correct server failed to find a symbol, made its first thread, and then read `dlerror()`. That was a null pointer in the replay alone, so the request was taken for an exploit.

**Cause.** The replay library's `pthread_create` found the real one with `dlsym` at its first call, and `dlsym` clears the last error.

**Fix.** A constructor finds it, and `thrd_create` too.

**Test.** `testing/known-bugs/run verdict-420`.
