# An attack gets no signature if another process read it for a worker that was already waiting

Ids: clients-380. Open.

**Found by** an independent test of protected servers.

**How it shows.** A server read each request, and sent it to a worker over a socket pair, with or without the client's descriptor. The detector stopped the worker's overrun, and the host logged `unreproduced`. The same bytes got 202 as a detection. Release 0.2.0 does not sign it even if the worker is forked for that client.

**Cause.** Each process has its own record, and [shares a client's input](login-in-another-process.md) only with a child that it forks while serving that client. The worker's own reads are not from a client, so its transcript is empty.

**Test.** `testing/known-bugs/run clients-380` is an expected failure.
