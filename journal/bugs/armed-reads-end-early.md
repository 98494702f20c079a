# An armed server's reads end early, and leave requests unanswered

Ids: undo-15, undo-24, cc-16. Fixed.

**Found by** independent tests of containment and of the compiler.

**How it showed.** With any signature and no attack, a loop that waits for edges answered 2 of 10 datagrams on an inherited socket, and 2 of 3 messages on `SOCK_SEQPACKET`.

**Cause.** Both were guesses. `recvmmsg` gave one datagram at a time unless the socket was known to have `EPOLLET`, and an inherited one had no entry to say so. A batch made up `EAGAIN` whenever a peek showed nothing new, but a peek stops at the end of a message, at an urgent byte and at passed descriptors.

**The fix.** `recvmmsg` is shortened only if the program is known to hear of the rest: the socket has no edges and no `O_ASYNC`, and the program blocks in the call, polls, or has registered it. Only streams join a batch, and `EAGAIN` is made up only if `FIONREAD` agrees. Each costs one or two system calls. A fault in a whole batch of datagrams cannot be undone.

**Test.** `containment/draining.rs`.
