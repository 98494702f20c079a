# One send is replayed in pieces

Ids: verdict-15, verdict-16. Fixed.

**Found by** an independent test of the path from an attack to a verdict.

**How it showed.** A loop that appends until `EAGAIN` got no signature. Nor did a line of 8 KB that the server read a byte at a time.

**Cause.** Each read is an event, and a replay lets the server fall idle between two. That gave an `EAGAIN` which the detector never met, and cost more than a witness's budget.

**Fix.** The minimiser also tries with each full read joined to the next, and with all reads joined up to a pause. Replays are unchanged, so older hosts agree.

**Test.** `reads_that_came_in_one_send_are_sent_as_one`, in `minimising.rs` of `cordon-replay`.
