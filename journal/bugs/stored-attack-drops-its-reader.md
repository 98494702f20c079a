# A stored attack drops the clients that trip it

Ids: contain-12, K11. Open.

**Found by** a review of the design.

**How it showed.** One client stores bad input, and each request that reads it is dropped: 5,000 of 25,000 in one trial.

**Cause.** The fault does need the reader's request, and the store was acknowledged long before.

**A failed attempt.** An input that is shorter than the overrun cannot have supplied its bytes, so we served such a reader (the commit "Try serving a reader whose input is shorter than the overrun"). But an attack with a length field is short too. The differential test had 45 wrong cases of 600, where it has none. To the runtime, a reader that trips stored input is the same as the second step of a two-step attack. Only following each byte back to its client could tell them apart, and the stored attack would then run for every reader.

**It can stop a whole server.** A tester's server kept spare blocks in an array. An attack released a block twice after a write to a file, so it ran on, and the freed block entered that array. Each later request took it, tripped the signature and was rewound, which put the block back. No request was served again, and 0.3.0 does the same.
Refusing the attack's read of the freed header would cure only that shape, since a direct second release makes no read. Ending a worker after many stops in a row was rejected, because any attacker could then end Redis.

**Test.** The expected failure `a_stored_attack_costs_its_reader_nothing`, in `containment/scenes.rs`.
