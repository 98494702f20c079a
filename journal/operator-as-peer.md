# The operator is a peer, and believes no host

**The problem.** `status` must hear from every host, `revoke` must know that its order is saved, and
`audit` must get evidence from members. A host's API is a Unix socket, and any host may lie.

| Option | Against it |
|---|---|
| A second, networked API on each host (reasoned) | A TCP port, TLS and its certificates on 40,000 hosts |
| Ask one host to ask the rest (reasoned) | That host is believed. It could report a revocation that never happened |
| **One more peer on the UDP link, with its key in the charter** | The operator needs a route to every host, and keeps a copy of the log |

The third needed two new messages, both for the dashboard. The roll call that a host makes at every
start *is* `cordon status`. An order is done when the operator's own chain has installed its certificate.

**Measured**, in release builds, on 32 cores that were badly overloaded by other work (load 150 to 230):

| | Fleet | Time |
|---|---|---|
| `status` | 2,000 hosts, 80 ms round trip | 0.55 to 0.62 s; 1.4 s with 275 killed |
| `status` | a roster of 10,000, of which 8,000 are silent, and so are asked four times | 5.4 to 5.6 s at first, then **3.3 to 3.4 s** |
| `revoke` | 2,000 hosts, 80 ms | 0.4 s; five at once, 1.6 s |
| `revoke` | 60 hosts, 10,000 signatures in 5,706 certificates, log cached | 0.17 s |
| `audit` | the same | 6.2 s; 3.8 s offline |

10,000 *running* hosts were not tried.

**What I guessed wrong.** A survey pauses for 1 ms after each 128 hosts, to read their answers. With the
socket's own timeout, which the kernel rounds up to its tick, and a pause that each answer prolonged, that
missed the 5 s. `poll` and a fixed pause meet it. And `catch_up` waited out a whole roll call even when the
first answers showed that it was behind; the figures for 2,000 hosts are from before both fixes.

**The cache** holds blocks, not state, and only their certificates are skipped on reading it. An order's
seals are checked every time, because they decide whether it took effect. `audit` downloads afresh, and uses
the cache only as a witness that nothing has vanished.

**k of n** is a file that goes from operator to operator. The order's serial number is the clock's, so two
operators seldom collide, and the loser of a race seals again by itself when one seal is enough.

**A viewer** is an operator whose signing key was made at random and thrown away, so a dashboard holds
nothing that can order. That took no change to the ledger. It can still fetch evidence, which is a gap.

**Not solved.** A host's word about its own state is all that `status` has. Operators' keys cannot be
changed. Two commands with one key share one identity, and a host answers whichever spoke last, so they
cost each other resends.
