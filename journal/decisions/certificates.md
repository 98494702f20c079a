# Certificates: 21 Ed25519 seals, or one BLS seal

A certificate holds the separate Ed25519 seals (cryptographic signatures) of 21 committee members, and not one aggregate BLS seal.
We built both: BLS sent a quarter of the bytes, but took three times as long to check and doubled the time to reach the last host.
Every host checks every certificate before it forwards it, so the time of that check matters more than its size.

**The problem.** Every host checks a certificate before it enforces or forwards, and that check is the
largest cost of delivery. 21 Ed25519 seals are 1,344 bytes, nearly a whole datagram. An aggregate BLS
seal is 48, but needs two pairings.

We built both. "Try certificates of one aggregate BLS seal" seals precommits with `blst` (signatures in
G1, keys stored uncompressed), and "Go back to Ed25519 certificates" removes it.

## What we measured

An idle machine of 32 EPYC cores, 80 ms between the farthest datacenters, the two
builds in turn, three runs each: the range of the runs' medians, and the worst outbreak, in ms. Both
were timed before the commit was rebased onto later work.

| | Ed25519 | BLS |
|---|---|---|
| One check (`floor crypto`, on another such machine, AVX2) | 0.34-0.39 | 1.15-1.21 |
| 2,000 hosts (`testing/scenarios/bench.toml`): confirmed | 80, 110 | 102-105, 112 |
| ... from there to the last host | 91-94, 122 | 172-178, 193 |
| ... time to immunity | **170-176, 203** | 274-284, 298 |
| ... cores busy | 4.1-4.2 | 6.3-6.4 |
| ... MB sent by ordinary hosts in the whole run | 126 | **33** |
| 8,000 hosts (`testing/scenarios/scale.toml`): confirmed | 79-80, 83 | 101-103, 109 |
| ... from there to the last host | 272-293, 360 | 579-626, 680 |
| ... time to immunity | **352-377, 440** | 677-726, 788 |

## Why Ed25519

BLS sends a quarter of the bytes and doubles the time of delivery. We are short of time, and not of bandwidth.

The trial is unfair to BLS in two ways. Members check each precommit by itself, which is about the 22 ms
added to confirmation; checking only the aggregate would win most of that back, but would not speed up delivery.
And hosts share cores here: with a core each, the slower check would add under 1 ms a hop (reasoned), and
the two would be close. The trial favours BLS in one way: keys carry no proof of possession.

BLS would be worth another look for a much larger committee, or for catch-up over a thin link, which we
did not time.

## A faster Ed25519

`curve25519-dalek` has an AVX-512 backend, chosen at run time, which `.cargo/config.toml` turns on. On
EPYC machines of 4 cores:

| | AVX2 | AVX-512 |
|---|---|---|
| One certificate of 21 seals | 384-435 µs | 282-322 µs |
| 46 certificates in one batch | 7.0-7.2 ms | 5.6-6.4 ms |

`ed25519-zebra` also unpacks the members' 21 keys again in every batch, which was 14% of all samples in a
profile of a fleet. `ed25519-dalek` takes them unpacked: 207 µs against 290. But it does not follow ZIP-215, and
hosts must never disagree about a certificate. `ed25519-dalek` accepts only seals that ZIP-215 accepts too, so we ask it first, and a certificate that it refuses
goes to the plain check. A traitor can craft a seal that makes every host pay for both, about 1.7 times the old cost.
The lab's traitors do not. Two faster libraries were ruled out: one needs AVX-512 when it is compiled, and the other
comes with a large framework.
