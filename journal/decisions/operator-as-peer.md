# The operator is a peer, and believes no host

The operator's command line talks to the fleet as one more peer on the same encrypted UDP link that hosts use.
It keeps its own copy of the log and checks every certificate, so no single host can make it believe that a command took effect.
Hosts therefore need no networked API, but the operator needs a route to every host.

**Superseded in part.** Operators' keys, which the last paragraph says cannot be changed, can now be [replaced through the log](../../docs/protocol.md#the-log).

**The problem.** `status` must hear from every host, `revoke` must know that its command is saved, and
`audit` must get evidence from members. A host's API is a Unix socket, and any host may lie.

| Option | Against it |
|---|---|
| A second, networked API on each host (reasoned) | A TCP port, TLS and its certificates on 40,000 hosts |
| Ask one host to ask the rest (reasoned) | That host is believed. It could report a revocation that never happened |
| **One more peer on the UDP link, with its key in the genesis** | The operator needs a route to every host, and keeps a copy of the log |

The third option needed only two new messages, both for the dashboard. `cordon status` sends the same recovery query that a host sends at every
start. A command is done when the operator's own copy of the log holds it under a certificate.

**Measured**, in release builds, on 32 cores that were badly overloaded by other work (load 150 to 230):

| | Fleet | Time |
|---|---|---|
| `status` | 2,000 hosts, 80 ms round trip | 0.55 to 0.62 s; 1.4 s with 275 killed |
| `status` | a roster of 10,000, of which 8,000 are silent, and so are asked four times | 5.4 to 5.6 s at first, then **3.3 to 3.4 s** |
| `revoke` | 2,000 hosts, 80 ms | 0.4 s; five at once, 1.6 s |
| `revoke` | 60 hosts, 10,000 signatures in 5,706 certificates, log cached | 0.17 s |
| `audit` | the same | 6.2 s; 3.8 s offline |

10,000 *running* hosts were not tried.

**What we guessed wrong.** A survey of the fleet pauses for 1 ms after each 128 hosts, to read their answers. At first the pause used the
socket's own timeout, which the kernel rounds up to its tick, and each answer prolonged it, so the survey
missed its aim of 5 s. With `poll` and a fixed pause it meets the aim. Also, `catch_up` waited out a whole recovery query even when the
first answers showed that the operator was behind. The figures for 2,000 hosts are from before both fixes.

**The operator's cache** holds blocks, not state, and only the blocks' certificates go unchecked when it is read. The seals on an operator's
command are checked every time, because they decide whether the command took effect. `audit` downloads the log afresh, and uses
the cache only to check that nothing has vanished.

**A command that needs k of n operators** is a file that goes from operator to operator. The command's serial number comes from the clock, so two
operators seldom collide. When one seal is enough, the loser of a race seals its command again automatically.

**A viewer** is an operator whose signing key was made at random and thrown away, so a dashboard holds
no key that can issue a command. That took no change to the ledger. A viewer can still fetch evidence, which is a gap.

**Not solved.** `status` has only each host's own account of its state. Operators' keys cannot be
changed. Two `cordon` processes with one key share one identity, and a host answers whichever spoke last, so they
cost each other resends.
