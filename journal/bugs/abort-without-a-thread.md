# An agent aborted if it could not start a thread

Ids: lab-1. Fixed.

An independent test with 2,000 hosts in the lab found it.

**How it showed.** At the limit of tasks, an agent whose API had several connections died of SIGABRT.

**Cause.** The runtime for a further API thread was moved into a thread that failed to start. Tokio panics if a runtime is dropped inside another.

**Fix.** The runtime is handed over only once the thread runs, and is otherwise shut down in the background. The API goes on with the threads that it has.

**Test.** `a_thread_that_cannot_start_is_an_error_and_no_panic`.
