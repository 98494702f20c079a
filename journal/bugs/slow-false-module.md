# Lying ordinary hosts kept correct hosts from getting a module

Ids: agent-1. Fixed.

**How it showed.** Six liars among 30 hosts sent a 12 MB module as zeros, each chunk just in time. The upgrade went ahead, and about a third of the correct hosts then answered 503 to everything, still 30 s later.

**Cause.** A host stayed with one source to the last chunk, and only then checked the digest. Each chunk reset its count of tries, so a member's turn never came.

**Fix.** Each chunk is checked as it arrives. Chunks are now 32 KiB, which makes them subtrees of the file's BLAKE3 tree, so a list of their hashes can be checked against the digest that the log already has.
A false chunk counts as no answer, four requests are open at once, and nothing that has arrived is fetched again. Racing several whole copies needed no new message, but would have multiplied the traffic from distant peers.

**Test.** `a_host_gets_a_module_though_every_ordinary_host_and_f_members_lie`, in `crates/protocol/host/tests/host/modules.rs`. It fails without the fix.

**Cost.** There are two new messages, one more round trip, and a third more chunks. A host hashes a module once more when a peer first asks for it. Liars that send the true chunks just in time can still slow the copy,
to four chunks for each round trip and 60 ms. The test allows them 15 s of virtual time for 12 MB.
