# A dropped datagram blocks its loop, cuts the next one short, or is answered

Ids: undo-9, undo-42, undo-43. Fixed.

**Found by** an independent test of containment, and an independent test of the core.

**How it showed.** A loop on `pselect` served nobody. A server that peeks at sizes stored the next client's note cut to the attack's length. An attack that ran on was answered by `sendmmsg`.

**Cause.** The runtime repeated the read by itself, and several calls had no stand-in.

**The fix.** The read returns an empty datagram if the program has waited for that socket or looks at datagrams first. `pselect`, `epoll_pwait2` and `sendmmsg` have stand-ins.

**Test.** One scene each in `containment/calls.c`, `commits.c` and `remedies.c`.
