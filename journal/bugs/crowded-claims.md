# A few liars kept a host from catching up

Ids: network-1. Fixed.

**How it showed.** 48 liars that were strangers to a host kept its queue of height claims full. It never asked a correct peer for blocks,
and allowed a confirmed attack for a minute or more.

**Cause.** Any answer to a pull counted as the claim of a known peer, and a full queue dropped every new claim, a member's included.

**Fix.** A stranger's answer counts as a known peer's only if it has the next block. Members, known peers and strangers have separate places
in the queue. A member always finds one, and is asked next whenever the last peer to be asked was not a member.

**Tests.** `height_claims` in `crates/protocol/host/tests/host`.

**Cost.** A member that has claimed a longer log gets up to half of a host's further pulls, once the first peer has been slow.
