# The link fetches the lost shards of a long message

A long message is still sent whole and unasked. If part of it is lost, the receiver fetches the missing groups with the same `Fetcher` that moves modules. This happens in the link, so no protocol above it has changed.

## The problem

[Long messages never crossed some ordinary paths](../bugs/long-message-never-arrives.md), while modules crossed the same ones in chunks. Checks, handoffs, candidates, proofs, evidence, originals and pages all travel as one message.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Give each protocol messages for chunks | Seven protocols would each need new kinds, and would have to send the old ones too for a release. Every transfer would pay round trips, even on a clear path |
| Pace the sender | It cannot know the path's rate without answers, and pacing does nothing for random loss |
| Name a message by its hash, so that repeats add up | A queue drops the same tail each time. And 0.2.0 ignores an id that it has delivered, so it would miss a message that is rightly sent twice |
| **Send it whole, and fetch what is missing** | A clear path pays no datagram. One new kind of frame, which 0.2.0 ignores |

## Numbers

These are virtual times from `crates/protocol/link/tests/paths.rs`, at a round trip of 80 ms. 1 MiB is 1,022 datagrams.

| Path | Size | Arrives after | Datagrams |
|---|---|---|---|
| Clear | 4 MiB | 43 ms | 4,087 |
| 5 ms of jitter | 4 MiB | 48 ms | 4,087 |
| 200 Mbit/s, 20 ms of queue | 1 MiB | 338 ms | 1,646 |
| The same | 4 MiB | 758 ms | 7,861 |
| 10 Mbit/s, 20 ms of queue | 1 MiB | 7.4 s | 3,416 |
| 7% loss | 4 MiB | 311 ms | 4,178 |
| 30% loss | 4 MiB | 2.8 s | 5,636 |

A queue of less than one group, as at 10 Mbit/s, costs a timeout for each group.

## What we got wrong

At first a complete group counted as the answer to every request that had been made for it, including those that had expired. The fetcher then took the sender for very slow, and waited for seconds. The row for 10 Mbit/s took 20 s, and that for 30% loss had not ended in 30 s. Only the newest request counts now.

## Slowness must not make work

A receiver cannot tell late shards from lost ones. It asks only after 25 ms without any, or 500 ms while it has datagrams unread. It asks for the last groups first, so a burst that was only late opens no window. A sender ignores requests until its burst has left.
