# In a stream of outbreaks, the whole fleet pulled from the members

Ids: network-24. Fixed.

**How it showed.** 2,000 hosts in virtual time confirmed twenty bugs a second for two seconds, and each ordinary host took 50 ms to pass anything on. They sent the members 9,883 requests
for blocks and certificates that the flood was about to bring. The number grows with the fleet, and a member reads its disk for each request for a block.

**Cause.** The [sweep](quiet-liars.md) waited for the flood, but then named the member's newest certificate, which in a stream is a later one that is still on its way. An answer to a
[probe](cut-off-with-members.md) did the same. A host pulled at once whatever it heard of.

**Fix.** After its first pass, the sweep names what the member had 300 ms earlier. A host that has recent answers waits 200 ms before it pulls what a probe has shown. The same run now has 399 such requests.

**Test.** `a_stream_of_outbreaks_does_not_make_the_fleet_pull_from_the_members` in `crates/protocol/host/tests/host/stampedes.rs`. The next test there checks that no host is late for it.

**Cost.** To keep the deadline, passes now follow each other without a pause. By calculation a member of 40,000 hosts sends 28,400 small datagrams a second during a stream, where it sent 18,000.

**What remains.** The hosts that the flood has not reached after 300 ms still pull from the members, as they must.
