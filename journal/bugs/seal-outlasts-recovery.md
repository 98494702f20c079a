# Members that lost their disks in turn made a certificate without a confirmed signature

Ids: committee-17. Fixed.

**How it showed.** In the simulator, with seed 71001378 for 4 seats. Two signers of a certificate lost their disks, one after the other, and each sealed a list with only the first candidate that it had copied again.
With a third member's seal that made the next certificate, which lacked a confirmed signature.

**Cause.** A member counts among the f only until it has its candidates again, but the seals that it made meanwhile stay valid.

**Fix.** A member seals nothing until every unordered signature of the newest certificate is durable. Within f, no list without them could become a certificate anyway.

**Test.** `testing/sim/src/adversary/forgotten_list.rs`.

**Cost.** Beyond f, if every copy of a confirmed candidate is lost before it is ordered, that committee confirms nothing more. Hosts then get new signatures from the log, a few tenths of a second later, until the next handover.

**A limit.** This fix told the member of only one certificate with the newest number, and not of a rival that it also sealed. That was [committee-19](forgotten-rival.md).
