# A server that ends beside a stuck agent loses its records

Ids: clients-381. Open.

**Found by** an independent test of protected servers.

**How it shows.** An agent was paused. A server stopped three attacks, and was restarted. The agent was then killed and started again, and had no record of them. It had all three if it was down instead. Release 0.2.0 loses them either way.

**Cause.** `news` in `sidecar/src/sidecar.rs` holds counts back from an agent that has not read its messages, but not once the server has ended. It then writes them to the socket and leaves, with [no file for the next sidecar](counts-end-with-their-server.md).

**Test.** `testing/known-bugs/run clients-381` is an expected failure.
