# A search leaves a socket option on an innocent client

Ids: undo-385. Fixed.

**Found by** an independent test of protected servers.

**How it showed.** A server read from two clients, and then ran their requests. The second was an attack. The first was answered and closed, but got 128,000 bytes of 1 MiB and then a reset. The server's log also had lines about failed reads that never happened. Release 0.2.0 does the same.

**Cause.** The search that finds the attacker fails the first client's read, in a run that nobody should see. That run's `close` is skipped. But `cordon_undo_set_option` in `contain/logged_calls.c` lets `setsockopt` on the owner go ahead, on the ground that a rewind drops the owner. Here the owner is cleared.

**The fix.** Such a run skips `setsockopt`, as it does `close`. Committing there would have ended the run early in a server that sets an option after every read, and the search would have blamed the wrong input. The lines in the server's log still stay.

**Tests.** `testing/known-bugs/run undo-385`, and `a_search_leaves_no_option_on_the_client_that_it_clears`, in `containment/owners.c`.
