# A server whose worker is another program was called protected

Ids: sandbox-500, sandbox-504. Fixed.

**Found by** a tester, with Postfix.

**How it showed.** `cordon service build` accepted `master`, which only waits for its sockets and runs `smtpd` to accept. No replay could reach `smtpd`, yet the status said protected. An overrun of its stack was reported as `heap-buffer-overflow`.

**Cause.** The build refused such a server only if it hung up on a probe. A connection that waited in the backlog counted as served. And any object that the build did not know was taken for a block of the heap.

**Fix.** The supervisor asks the kernel whether the probe's byte was read. A build is refused if even one port's byte is unread and the server has run another program for it. An unknown object's overrun is a `buffer-overflow`. A server that reads first and then runs a worker still builds, and a fault in that worker is logged as `unreproduced`.

The owner can now [enrol the worker](../decisions/workers.md).

**Test.** `testing/known-bugs/run sandbox-500 sandbox-504`, and four shapes in the replay's `building.rs`.
