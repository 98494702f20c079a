# A search leaves a socket option on an innocent client

Ids: undo-385. Open.

**Found by** an independent test of protected servers.

**How it shows.** A server read from two clients, and then ran their requests. The second was an attack. The first was answered and closed, but got 128,000 bytes of 1 MiB and then a reset. The server's log also had lines about failed reads that never happened. Release 0.2.0 does the same.

**Cause.** The search that finds the attacker fails the first client's read, in a run that nobody should see. That run's `close` is skipped. But `cordon_undo_set_option` in `contain/logged_calls.c` lets `setsockopt` on the owner go ahead, on the ground that a rewind drops the owner. Here the owner is cleared.

**Test.** `testing/known-bugs/run undo-385` is an expected failure.
