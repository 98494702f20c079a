# One fetcher

Modules, evidence, old blocks and state transfers now share one `Fetcher`, with a window for each peer and a fixed budget for timeouts.
A host passes a module on while it is still arriving, so the members send a few copies and not one for each host.
Pages of the log, the committee's pool and the operator's first sweep for evidence keep their own rules.

## The problem

Each of those four had its own list of requests, expiry and liars, and none slowed down when answers came late. A native build can be 50 MB. A host served a module only once it had all of it,
and so nearly every host fetched a new one from a member. The operator's tool fetched one chunk in each round trip.

## What each change gained

These are virtual times from `crates/protocol/host/tests/host/large_modules.rs`, with 31 seats and 80 ms between the farthest datacenters. Only each host's own limit of 16 MB/s bounds the links, and nothing is lost.
Each row includes the rows above it, and gives the time to the last host and the copies that the members sent in all. No real fleet has been timed.

| | 50 MB to 269 hosts | 4 MB to 1,996, beside 973 that are silent |
|---|---|---|
| Before | 29.3 s, 251 | 6.0 s, 636 |
| The fetcher, serving parts, telling the neighbours, and waiting for them first | 34.4 s, 155 | 9.2 s, 258 |
| A host that lacks a part says so | 18.1 s, 31 | 5.1 s, 12 |
| Requests that are lost together are one timeout | 10.8 s, 3 | 1.7 s, 6 |
| A window of 32 chunks, not 16 | **9.8 s, 3** | **1.6 s, 7** |
| Not kept: a host that is over its rate says so | 16.4 s, 3 | 1.4 s, 5 |

The first version was slower than the old code. Hosts spent their budgets on neighbours that had nothing yet, and each such request held up the chunk that everyone downstream needed. The second row also stopped asking dead neighbours while others deliver.

We had guessed 8 s for 50 MB, where one copy at a host's rate takes 3.1 s. We did not reach that, and the test allows 12 s. All hosts want the chunks in the same order, so a seed sends each one several times. Asking for the rarest first should close the gap.

A member's pages were not moved to the fetcher. Their window grew from 16 to 24 instead, which took 10,000 blocks with certificates of their own, from 80 ms away, from 2.68 s to 2.28 s (`paging.rs`).
In `power_cuts.rs`, 10,000 hosts that start at once are ready in 0.39 s. Neither test charges for processor time, which is what made [real fleets](../bugs/crowded-catch-up.md) late.

## Choices

**Each job has a fetcher of its own.** A host that lacks a candidate is silent, and that must not close its window for a module.

**Probes are outside the common window.** Otherwise a few liars who answer just in time would fill it, and the host would never try a quicker peer.

## What it does not replace

| Fetches | Why it stays |
|---|---|
| Pages of the log, and certificates | They ask a second peer after 30 to 100 ms, before any timeout, because they have a deadline. Where a page ends is known only once it has come |
| The operator's first sweep for evidence | A holder that lacks a candidate is silent, so its window would shrink to one, and a search for 16 lost candidates would take 32 timeouts. The retries after it have moved: a budget of one probe is no burst |
| The operator's pages | Not tried |
| The committee's pool | Windows of one at 21 late members would bring about 590 copies where `backlogs.rs` allows 240, by calculation. The rule that prevents this is most of the pool's own code |

## Counts

The aim was one fetcher, and far fewer messages and constants. We missed both.

| | 388460d0 | Just before the fetcher | With it |
|---|---|---|---|
| Sets of rules for retries, for modules (hosts' and operators'), evidence, old blocks and state transfers | 5 | 5 | 1 |
| Source files in `crates/protocol` | 211 | 228 | 231 |
| Their lines, without inline tests | 25,564 | 29,154 | 29,681 |
| Their `const` items | 310 | 329 | 333 |
| Kinds of message | 76 | 86 | 87 |

A kind of message is a variant of a `Message` enum that wraps no other. Each of the four `Limits` counts as one constant, and holds six numbers.
One file went, the host's download of modules, and so did the lists of requests and of liars in the other three users. Four came: the crate's three, and the relay.
The operator's `retries.rs` and `peer.rs`, and the host's `lookahead.rs`, have moved since. The last now asks a sender each 25 ms, where it doubled their number each 100 ms: by calculation, 27 silent ones cost 0.68 s and not 0.5.
Five sets of rules remain beside the fetcher: gossip's `pull.rs` and `certificates.rs`, the pool's `fetcher.rs`, and the operator's `evidence.rs` and `copies.rs`. The operator's pages and intake's claims also retry by themselves.

`PresentWithUnordered`, `WantExtent` and `Extent` have since become fields of `Present`, which leaves 86 kinds. One `Want` that wrapped all the requests would lower the count, and delete nothing.

A release must also [answer the one before it](../../docs/formats.md#changing-the-wire), so a kind can be deleted only a release after its last use. Going through all 86 for those that an older host can do without, we found seven, by reasoning:
`Poll`, `Graft`, `ModuleExtent`, `WantHistory` with `History`, and restoration's `Wanted` and `Report`. Each would slow an older host during a rollout, and leave its place in the list behind. That makes 79, so none was retired.

Whether a host is current does have one owner. `Host::lease` puts it together from the recovery query, the pulse, the modules and the lifts, and the agent only reads its copy. The probes, the sweep and the announcements are deleted.
