# An attack that needs hundreds of words or bytes is signed late

Ids: verdict-265. Open.

**Found by** trials of the examples, after [the fix for Redis](overwriting-is-late.md).

**How it shows.** Two of OpenSSL's five bugs were armed everywhere after 1.1 and 3.6 s, with an unoptimised build on four loaded cores. The second took some 400 replays. rsync reads its handshake one byte at a time, so an overrun took 160 replays and 3.5 s. Its null pointer took over 15 s on overloaded cores, since each replay that has a crash is repeated on other machines, and `cordon status` said protected meanwhile.

On idle cores, [three of OpenSSL's bugs are late](../runs/cost-of-0.3.0.md#real-servers-and-two-scenarios-at-0e75c67f), and 0.2.0 was on time. Variants passed in those short trials, probably because their own signatures were late too, and a hold lasts 1 s.

**Cause.** A word or byte leaves the host only once a replay without it has lost the fault, and a handshake is full of lengths that it needs.

**Why it is open.** [Stopping by the clock](requests-on-a-shared-connection.md) sent other clients' data. Shorter replays and fewer trials brought the other five examples within the deadline, but not these. Running the trials on several cores has not been tried.

**Test.** `deadlines/attack_of_many_needed_bytes.py` in `testing/known-bugs/cases`, an expected failure.
