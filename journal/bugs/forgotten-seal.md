# A seal from before a lost disk could complete a certificate after the member had recovered

Ids: committee-21. Fixed.

**How it showed.** This is what remained of [committee-19](forgotten-rival.md), and was scripted with four members. A member seals a list whose candidate no other member that it can reach has yet, and loses its disk.
It recovers without that candidate. Two others then get the candidate and seal the same list, which makes a certificate with the old seal. One of those loses its disk too, while the other is cut off.
The next certificates lacked the signature, so hosts that took them lacked it until the log had it. A member could likewise forget that it had sealed a list for the next number, and go back to sealing for the one before.

**Cause.** A seal stays valid, and nobody that the member can ask need know of it.

**Fix.** A member keeps a second copy of its unordered candidates and its newest certificate in `keys/unordered` (`store/src/unordered.rs`). The store writes it before it answers the sync that every seal waits for,
and a start takes back whatever the data lacks. For confirmation, a lost disk is then the same as a restart, however many members lose theirs. A copy for a build that an upgrade has retired is ignored. No message has changed, and nothing waits for a later block.

**What was not chosen.**

- A note of the last number sealed tells a member that it has forgotten a list, but cannot give it the candidate, which may have been the only one. The member would be `lost` until the next block, and an idle fleet makes none.
- Asking for an empty block would end that wait. It needs a new kind of entry, with which traitors could make the log grow.
- A prototype made members seal a signature only once 2f+1 of them had said that they held it. With three disks lost in turn a certificate again lacked the signature, because that word outlasts a disk just as a seal does.

**Test.** Five in `testing/sim/src/adversary/forgotten_seal.rs`, `store/tests/unordered.rs`, and one in `host/tests/host/upgrades.rs`. The simulator's checker used to excuse a missing signature once more than f members lacked a candidate. It no longer counts a member that has lost only its data.

**Cost.** There is one more sync before each confirmation, and two at the first after a start. The simulator does not charge for files beside the keys. With a second sync of up to 4 ms added for this one, the median time to confirm
went from 76 to 79 ms, and to enforce everywhere from 103 to 109 ms (31 seats, ten of them silent, 50 seeds). On a real disk, with seven seats on one machine and a debug build, the median time from a detection to a block at another host was 11 ms for 100 bytes, 17 ms for 60 KB, 234 ms for 1 MiB and 867 ms for 4 MiB.
With `keys` in memory it was 10, 15, 234 and 871 ms (7 to 15 outbreaks each). A member whose `keys` are on a full disk now stops voting, and if more than f are, the committee pauses until there is room. A wiped member that holds an unconfirmed candidate now attests nothing until that is confirmed, as after a restart.
A member writes each candidate twice. `keys` now holds exploits: at most twice what was unordered when the file was last rewritten, with 1 MiB and one write more. While it is rewritten, the new file needs room too.

**A limit.** As with votes, a member whose `keys` are rolled back together with its data cannot know what it has lost. It counts among the f until what it sealed is ordered.
