# Datagrams of at most 1,200 bytes

No datagram is larger than 1,200 bytes, which fits the least MTU of IPv6.
The sockets accept only a `Packet`, which only the link can make, so no path can exceed the limit.
A certificate of 21 seals now takes two datagrams, which share it evenly and leave in one system call.

**The problem.** Datagrams had up to 1,452 bytes. With an MTU of 1,420 and fragments dropped, as behind many tunnels, a 2.3 KB exploit had no signature after 15 s. Short probes still passed, so `cordon status` said healthy.

| Option (reasoned) | Why not |
|---|---|
| A setting for the MTU | The default would still fail in silence |
| Probe each path | First contact has no time for a probe, and must start small anyway |
| **1,200 bytes everywhere, as QUIC's first packets** | Chosen |

**What it costs**, counted and not timed:

| Message | Before | Shards of a fixed size | Even shards (chosen) |
|---|---|---|---|
| A pushed certificate of 1,400 bytes | 1 datagram, 1,434 bytes | 2 datagrams, 2,400 bytes | 2 datagrams, 1,490 bytes |
| 64 KiB, with parity | 54 datagrams | 65 | 65 |

A push has no parity, because several peers push to each host. At 1% loss, 2% of pushes are now lost where 1% were. Other messages of 1,167 to 1,418 bytes now take two data shards and two of parity.
Half-aggregated seals would bring a certificate back to one datagram. The time to immunity has not been measured since this change.

**Socket buffers.** The agent asked for 4 MiB and never looked at the answer. At Linux's traditional limit of 212,992 bytes a socket held 184 datagrams, against 3,640.
It now forces the size if it has `CAP_NET_ADMIN`, and otherwise logs the `sysctl` to run. The package raises the limit instead of granting that capability, which would let the agent change the firewall.
