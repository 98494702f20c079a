# Two backlogs: a host far behind, and a committee with a thousand bugs

A host that is far behind asks for 16 pages of blocks at once, and asks a distant peer for as many, so that a nearby liar cannot slow it by sending a few blocks at a time.
A committee member that lacks the proofs for a large batch spreads its requests over the members that have them, and no longer asks only the first.
With these changes a host fetches 10,000 certificates in a few seconds, and the committee confirms a thousand pending bugs in about one, both in simulation.

## 10,000 certificates

That many certificates fill 240 pages. The first version asked for one at a time, which is fine from a neighbour and hopeless from 80 ms away.
The host races a second peer, the *challenger*, against the peer that won the last page.
Seconds to catch up in virtual time, where checking is free and every honest peer is far (`crates/protocol/host/tests/host/paging.rs`):

| Near peers | One page at a time | The last winner is asked for 16 | And so is a distant challenger |
|---|---|---|---|
| None | 18.8 | 1.8 | 1.8 |
| Liars who send 5 true blocks in 8 ms | | 17.2 | 1.9 |
| ... 20 in 20 ms, one pull after another | | 12.0 | 3.6 |

We had a test for the liar that sends a few blocks at a time, and it passed. But the audit counted the requests, and found that the test's liar was never asked. A liar only
has to deliver its few blocks before the one page that a challenger is sending arrives. The tests now assert that their liars are asked.

Our first idea was to refuse short pages, but a liar can do the same with full ones. Asking every challenger for the whole
window of pages would have a datacenter fetch its pages many times over. Distant peers claim a greater height only about once a second, so only they are asked for the whole window.

**Left.** Of 16 further patterns of slow sending, two take 5.3 s. They need every near peer to lie.

## A thousand true bugs after a partition

The audit's fleet of 72 missed deadlines now and then, and we had blamed empty disks and the busy machine. On an idle machine
no miss followed an empty disk. But three seeds of nine missed by up to 8.5 s, all at one place: a host had detected
1,100 bugs during a cut, and a second loss of quorum kept them pending.

The simulator showed why. The twenty members who had been in touch proposed 256 entries. The other eleven asked the first
of them for the proofs, 32 at a time, and counted the rest as asked. So every height went to round 3, where a leader proposed
what it happened to hold.

| 1,024 bugs pending, 31 members, six seeds | Entries a block | All confirmed after | Slowest new detection |
|---|---|---|---|
| Before | about 135 | 3.0 s | 766 ms |
| Proofs are asked of whoever has room | 256 | 0.9 to 1.2 s | 495 ms |

Real processes did worse than that, at 1.5 s a height. Such a ballot is up to 15 packets, and it went to 30 members again after
5 ms and 25. It carries parity, so it now waits longer the larger it is. The two changes were measured together.

**Left.** A batch holds 256 entries, so a new detection can wait a height for each 256 true bugs that are pending. It took the lowest then,
and now [takes the oldest](../bugs/starved-commands.md).
