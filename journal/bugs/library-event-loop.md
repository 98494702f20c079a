# A server whose sockets a library read was never armed while it ran

Ids: cc-1. Fixed.

**Found by** an independent test of the compiler and its runtime.

**How it showed.** A running server on Debian's libevent or libuv served a confirmed exploit 10 times of 10, while its status said that it was armed.

**Cause.** Only compiled code's own calls for input took up a new table.

**Fix.** The runtime's wrappers of every read do so too, and so do new wrappers of `poll`, `select` and `epoll_wait`, which libraries reach. Compiled code also takes up a table after it waits for a thread, a semaphore, a message queue or liburing. Those further waits have no test of their own.

**Cost.** One more comparison for each such call. That was not measured by itself.

**Test.** [`library_event_loop.py`](../../testing/known-bugs/cases/arming/library_event_loop.py).
