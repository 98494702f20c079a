# A stored attack drops the clients that trip it

Ids: contain-12, K11. Open.

**Found by** a review of the design.

**How it showed.** One client stores bad input, and each request that reads it is dropped: 5,000 of 25,000 in one trial.

**Cause.** The fault does need the reader's request, and the store was acknowledged long before.

**Why it is open.** Serving the reader would mean running every attack on. We did not try that.

**Test.** The expected failure `a_stored_attack_costs_its_reader_nothing`, in `containment/scenes.rs`.
