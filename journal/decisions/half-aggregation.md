# Half-aggregation

A certificate of confirmation keeps each signer's R and one weighted sum of the scalars. Its 21 seals then take 704 bytes instead of 1,344, so it fits one datagram of 1,200 bytes with 20 signatures.
Members still seal as before, and any one of them aggregates.

## The problem

A datagram may have 1,200 bytes, and 21 plain seals are larger. A certificate pushed in two datagrams doubles what every host receives, and is of no use if either is lost.

| Option | Bytes of seals | Datagrams | Check, in a prototype |
|---|---|---|---|
| 21 plain seals, as a batch | 1,344 | 2 | 189 µs |
| Half-aggregated (chosen) | 704 | 1 | 174 µs |
| MuSig2 | 64 | 1 | 17 to 23 µs |
| BLS | 48 | 1 | 802 µs |

The times are from a prototype on a busy machine, and were not taken again on this code. MuSig2 needs its signers chosen beforehand, so one traitor can force the plain form, and a nonce that is reused after a
machine is restored leaks the key.

## Choices

- **No new stored type.** 2f+1 Rs and one sum are exactly f+1 pairs of 32 bytes, so an aggregate is stored as a quorum with f+1 seals. Old certificates verify unchanged, and the length tells the two forms apart.
  A 0.1.0 agent would ignore such a saved certificate, and fetch a plain one from its peers.
- **The check multiplies by the cofactor,** as ZIP 215 does. Otherwise a traitor's seal could be valid alone and spoil every aggregate, and no member could find whom to ignore.
- **Weights have 128 bits,** and hash every key, digest and R.
- **Blocks keep plain seals.** Handovers and restarts check some of a block's seals by themselves.

## Checks, and what is open

The audit has a second implementation on libsodium, which wrote `docs/aggregate-vector.txt` and checks each certificate that it sees on the wire. One author wrote both, and no cryptographer has reviewed the scheme's use here.
The agent keeps the members' keys decompressed for plain seals, which saved 29% of a check. The aggregate's check does not use those yet.

## A second reading

An engineer who wrote none of it, and who is no cryptographer, compared the code with the published construction, from memory of the paper. No fault was found.

| Question | Finding |
|---|---|
| Is it the paper's equation? | Yes. The sum is that of each scalar times its weight, and is checked against the weighted sum of R + hA, where h is Ed25519's own challenge. The weights come from BLAKE3, and the first is not fixed at one |
| What does a weight bind? | Every key, digest and R, in order and with the lists' lengths, and then its own place. A change to any term draws all the weights again, so a forger cannot solve for one term at a time. Each try succeeds once in about 2^128 |
| Are the hashes separated? | The seed and the weights each have a label of their own, and the challenge is SHA-512. The digest names the fleet, the kind of statement and the epoch |
| Does a traitor's choice of key help? | Keys are never added up, so it cannot cancel another's. A key of small order, or a copy of another's key, gives away only the traitor's own seat |
| Is the bitmap bound? | It picks the keys, and those are hashed. It must name exactly 2f+1 existing seats, and the number of Rs must match. Only a lone seal could be read in both forms, and that is never aggregated |
| Do the three checks agree? | Yes, on 1,352 seals whose key and R have every part of small order, an encoding that is not canonical, or no point at all. See `the_single_the_batched_and_the_aggregate_check_agree_on_every_odd_seal`. All three refuse a scalar that is not canonical |
| Is a certificate unique? | No. Anyone who has the seals can make both forms, as with any choice of signers before. Hosts compare only sequences |

Two limits remain. The paper's proof for this variant is not tight, so its level of security rests on the usual assumption that no attack meets the proof's bound.
The audit's libsodium refuses points of small order that hosts accept, so a traitor's odd seal would raise a false alarm there.
