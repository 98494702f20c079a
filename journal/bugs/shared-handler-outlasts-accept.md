# A server with no event loop stops dropping attackers

Ids: undo-113. Fixed.

**Found by** a review of the runtime.

**How it showed.** After one handler had read from two clients, a later connection's overrun ran on, and its client stayed.

**Cause.** Only a wait for events ended a shared handler.

**The fix.** `accept` ends it too.

**Test.** `a_handler_that_read_from_two_clients_ends_at_the_next_accept`, in `containment/owners.c`.
