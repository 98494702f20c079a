# A certificate without its blocks made a host ignore the members

Ids: network-25. Fixed.

**How it showed.** In virtual time, with 95% of the hosts down and [one timer changed](storm-seeks-detectors.md), a host got a signature 1.15 s after the first host. A neighbour that passes on
certificates and withholds blocks made that 1.26 s, with no timer changed. After the slowest confirmation, only 1 s is left.

**Cause.** A certificate omits the signatures that the log held at its height. The host had certificate 3, of height 1, from a neighbour that lacked block 1, and asked only that neighbour for the block.
The members [keep their newest news back](stream-draws-pulls.md), so their sweep named height 0 and certificate 2. The host took that for nothing new, although it lacked some of certificate 2's signatures.
It had to wait for the next pass.

**Fix.** A host whose log is shorter than its certificate's height takes any word from a member as a claim to that height, and pulls the blocks.

**Cost.** None was seen: a stream of outbreaks draws 399 requests to the members, as before.

**Test.** `a_certificate_without_its_blocks_does_not_make_a_host_ignore_the_members`, in `crates/protocol/host/tests/host/stampedes.rs`.
