# Hosts whose addresses have changed cannot find each other, and operators cannot find them

Ids: record-8, record-9. Fixed.

**Found by** an independent test of every promise, on a fleet with a network namespace for each host.

**How it showed.** Hosts that had restarted with new addresses were each ready, but no two of them could talk. Once they held the seats, nothing was confirmed (record-8). With f+1 members at new addresses no command worked, not even `cordon host update`, and `cordon status` called a working committee paused (record-9).

**Cause.** A new address was learned only from that host's own datagrams. Two such hosts each wrote to the other's old address, and an operator was never written to.

**Fix.** Discovery has a new question, `WhoIsAway`. A host that is away or not ready asks a few others every 5 s, and an operator asks after a round without a quorum. An address counts only once the host's key has answered from it, and the log's address is always sent to as well. A challenge is now echoed to where it came from.

Refusing a seat while away was the other choice. It would not have helped members that move while they are seated.

**Cost.** Each such host sends up to six queries in 5 s, or fourteen if it has a seat. Some host must still be at an address that the log or `seeds` gives, and must have this version.

**Test.** `testing/known-bugs/run record-8`.
