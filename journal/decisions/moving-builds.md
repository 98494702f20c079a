# Moving builds

A host fetches a build as a QUIC stream, with `quinn-proto`, and writes each checked chunk straight to its disk. We use the library for everything but congestion control, since its Cubic and BBR both make votes wait behind the build. Requests for chunks remain to find a holder, to fetch a head, and for hosts of 0.3.0.

## The problem

Builds came in chunks of 32 KB over the link, through the engine's thread. A host served each member at 4 MB/s and all others at 16 MB/s together, and a download kept 1 MB in flight. It was in memory until it was whole, and was then read whole twice more. Enrolling 200 MB among eight hosts took 96 s.

## The design

| Question | Options | Choice |
|---|---|---|
| Where QUIC runs | In the engine, or on a thread that every agent has | Neither. Each stream has a thread and a socket while it lasts. An idle host pays nothing, and a disk that hangs holds up no vote |
| Which port | A second one, or two that are chosen at random and punch a hole | The host's own. The engine sees a stream's first datagram, and opens a connected socket on that port, as it does for members |
| Who dials | The host that wants the build | The holder. An operator has no port that hosts can reach |
| Authentication | Certificates for the identity keys, or a `Session` of our own with the link's key | A ticket that travels over the link, and from which both ends derive one TLS key. A stranger cannot even start a handshake, and we wrote no cryptography |
| Who chooses the holder | A new exchange | Whoever has just sent a true chunk. So a holder of 0.3.0, a firewall or a refused thread only leaves the old path running |

A host passes a build on while it arrives. A stream that brings under 4 MB/s is offered to other holders about once a second, so a liar that answers first and then trickles costs one such turn. An operator streams to four members at first, and the rest get it from those.

A stream's last packets can arrive after its socket has closed, and then reach the main one. A transcript caught them being counted as another wire version, and they now count as `stream`.

**This did not remove the old path, as we had hoped.** Every host fetches every head, which is too small to be worth a handshake. A deploy during a rolling upgrade needs chunks in both directions, and so does a host whose disk is full. The simulator has no streams, and so tests the slower path.

## Congestion control

`testing/bench/load/moving.py link` has one restarted host fetch from another, through the kernel's token bucket. The time includes the agent's start, about 0.4 s. A small datagram goes through the same queue every 5 ms. Each cell has the seconds, and the ms that 95% of those waited at most.

| MB | Mbit/s | Round trip, ms | Queue, ms | Loss | The link's limit, s | Chunks | Cubic | BBR | Ours |
|---|---|---|---|---|---|---|---|---|---|
| 101 | 1,000 | 2 | 20 | | 0.9 | 7.1, 0.1 | 2.3, 11 | 1.3, 10 | 1.3, 7 |
| 41 | 100 | 80 | 100 | | 3.5 | 6.1, 43 | 5.4, 47 | 5.3, 92 | 5.9, 6 |
| 11 | 20 | 20 | 100 | | 4.7 | 6.0, 83 | 5.0, 87 | 5.1, 95 | 5.0, 8 |
| 41 | 1,000 | 80 | 20 | 1% | 0.4 | 4.9, 0.1 | Over 40 | 2.6, 0.1 | 2.4, 3 |
| 101 | 1,000 | 80 | 20 | | 0.9 | 10.2, 0.2 | 2.6, 8 | 3.1, 7 | 4.8, 0.5 |
| 41 | 100 | 20 | 2 | | 3.5 | Over 40 | 13.8, 0.4 | 4.8, 2 | 6.1, 2 |

These are single runs. All but the last row had our first controller. The present one took 5.5 s and 13 ms in the second row, 2.8 and 0.2 in the fourth, and 3.6 and 3 in the fifth. So BBR is quicker through a very short queue, and a far link needs about a second to come up to speed. The receiving agent's peak memory for 101 MB fell from 217 MB to under 40.

The old path was a release build and the others were debug builds, all on two cores of an overloaded machine. So only large differences count.

- **Cubic** fills whatever queue there is, and takes each random loss for congestion.
- **BBR** in this library is marked as experimental. It stands losses, and filled the queues as Cubic did.
- **Ours** is about 70 lines behind the library's `Controller`. Once a round trip it sizes the window for 4 ms of queue, and it takes only a loss of over 3% for congestion.

Our first version grew by an eighth in each round once it had seen a queue. A thread that waits for its core looks like a queue, so at 80 ms it took 4.8 s where Cubic took 2.6. The step now doubles while no queue shows.
It was worse when the sender ran in the background on a full core: 41 MB took over 80 s, while the host asked for no chunks since it had no other holder. Streams now run at the servers' priority, and one that brings under 0.5 MB/s no longer keeps the chunks from coming.
The commit "Try the library's Cubic and BBR for streams" has the switch. We did not measure how a stream shares a link with TCP. It should yield, down to 1 MB/s.

## Moving a file once

| Option | Verdict |
|---|---|
| The holder lists the build's files | The list is not proved, and the holder must know the format |
| Align files with chunks, and compare the chunks' hashes | BLAKE3's subtrees depend on their offset |
| A list before the contents | It takes several round trips to find, behind the head |
| **Compress each large file by itself, and list those at the build's end** | Chosen. The last two chunks can be checked first. A decoder skips the list and joins the frames, so 0.3.0 runs such a build |

The files are also compressed in parallel now. An executable that changes at all is sent whole.

Among eight hosts with four seats, `moving.py enrol 200 8 4` took 16.7 and 11.5 s in two runs, with its packing. Each host received 209 MB. An upgrade with the same large file took 14.3 and 9.0 s, and each received 7 MB. The streams were 14% of the processor time, and packing was most of it.

Later, the old and the new program ran one after the other, once each. The old one was a release build, and the new one a debug build.

| 200 MB among eight hosts | Chunks, at 694dc24a | Streams |
|---|---|---|
| The enrolment, with about 5 s of packing | 37.9 s | 12.9 s |
| An upgrade with the same large file | 48.7 s | 11.2 s |
| What each host received for that | 241 MB | 9 MB |
