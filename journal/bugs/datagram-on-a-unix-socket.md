# An attack on a Unix socket for datagrams gets no signature

Ids: clients-383. Open.

**Found by** an independent test of protected servers.

**How it shows.** A server took its requests as a system logger does. It built with no warning. The detector let an overrun run on and answered it, and the host logged `unreproduced`. The same bytes got 202 as a detection.

**Cause.** The wrappers of `socket` and `bind` in `contain/sockets.c` give the role of a datagram socket only to IPv4 and IPv6. So these reads are not recorded, and take no checkpoint.

**Test.** `testing/known-bugs/run clients-383` is an expected failure.
