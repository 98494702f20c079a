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
