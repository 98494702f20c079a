# Leaked keys could plant a false block, and a false signature, in a state transfer

Ids: storage-22. Fixed.

**How it showed.** It was found by reading, and then scripted. A wiped host asks for the block of each signature in force. Someone with 2f+1 leaked keys of the committee that ordered one, which is
from before the host's anchor, answers with a block that has the true signature and a false one. The host saved it. After a restart before its snapshot was written, it enforced the false signature.
By the code, an eligible host would also have kept that block for good as part of its whole log, since the store does not replace a block that it has.

**Cause.** The host checked the seals and the place of the true signature, but nothing else in the block. The safety argument says that such a committee's keys gain an attacker nothing.

**Fix.** The state now has the first 16 bytes of the head of each block that ordered a signature. The host takes an excerpt only if its last block has that head, which covers every entry before it.

**Test.** `crates/protocol/host/tests/host/transfer/false_blocks.rs`.

**Cost.** The state's format changed. Each block with signatures takes 16 more bytes in the state and in every host's memory, which is 160 KB for 10,000 signatures in blocks of their own.
