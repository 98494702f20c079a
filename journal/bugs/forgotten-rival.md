# A wiped member said that it was whole without the signatures of a rival certificate that it sealed

Ids: committee-19. Fixed.

**How it showed.** It was found by reading [the fix for committee-17](seal-outlasts-recovery.md), and then scripted with four members. Two certificates have one number, and only a host that is then cut off takes the longer.
A member that sealed both loses its disk, copies the candidates of the shorter, and says that it is whole. Only then does another member turn traitor, or lose its disk.
The next certificate then lacked a confirmed signature, so a host that took it lacked the signature until the log had it. No rival is needed: a certificate that no member has taken does the same.

**Cause.** A member that had lost its disk copied only the candidates of the newest certificate that it heard of.

**Fix.** Members answer another member's recovery query with every unordered signature that they may have sealed. The member that has started seals no list, and says that it is `copying`, until all
that 2f of them named are durable or ordered (`committee/src/custody/recall.rs`). One of those 2f is correct, and sealed any list that had a quorum's seals. Every start does this, because an old disk need not look old.

**Test.** Two in `testing/sim/src/adversary/forgotten_rival.rs`.

**Cost.** There is a new message, `PresentWithUnordered`, of 17 bytes for each such signature. A member that restarts during an outbreak first fetches what the others hold, before it seals anything.
A member that comes to a seat with a key from before its start needs one more call after the handover.

**A limit.** A forgotten seal on a list that had no quorum yet was [committee-21](forgotten-seal.md), which has a fix of its own.
