# The link: encrypted datagrams with parity, and no connections

Hosts talk in UDP datagrams that are each encrypted with the two hosts' keys from the roster, so first contact needs no handshake.
A message that needs several datagrams carries Reed-Solomon parity, so a lost datagram seldom costs a round trip.
The price is that the link has no forward secrecy and no congestion control.

**Superseded in part.** The design and the format stand, but the two libraries named below [have been replaced](dependencies.md), [datagrams are smaller](datagram-size.md), and [lost shards are fetched](fetching-lost-shards.md).

**The problem.** A detector must get up to 64 KB to 16 witnesses and then 31 members whom it may
never have spoken to, encrypted, at 1% loss. Idle hosts must cost almost nothing.

| Option (reasoned, at 80 ms round trip) | Time for 64 KB to a stranger | Idle cost |
|---|---|---|
| TCP and Noise | 2 handshakes and 3 trips of slow start: about 360 ms | A socket for each peer |
| QUIC | 1 handshake and the same slow start: about 280 ms | Keep-alives, or a handshake each time |
| **A NaCl box in each datagram, Reed-Solomon parity** | **40 ms** | 150 bytes a peer |

The roster already gives everyone everyone's key, so a handshake would learn nothing. Both the
box (`crypto_box`) and the code (`reed-solomon-erasure`) are libraries; we wrote the framing.
`reed-solomon-simd` is faster, but builds 8 MB of tables in every process that uses it.

**What it costs.** No forward secrecy: whoever records traffic and later steals a host's link key
reads the exploits that were sent to that host. No congestion control: a host's large answers are
rate-limited, and a detector's burst is bounded by its input. Replay protection lasted only while a
peer was cached, until [an audit showed that this was not enough](replays.md).

A certificate of 21 seals is 1,344 bytes, which leaves 74 in a datagram. So a block travels
without its epoch or previous hash. The seals cover both, and a host that can install it knows them.

**Votes.** The starting design gave votes a second port, but any liar can flood a second port too.
Each member instead opens one *connected* socket for each other member on the same port, and the
kernel keeps a separate queue for each socket.
