# A fork in assembly leaves a shared mapping counted as private

Ids: undo-120. Fixed.

**Found by** a review of [the fix for forks with no handlers](rewind-after-a-bare-fork.md).

**How it shows.** A program forks with its own `syscall` instruction. A rewind then erases the child's volatile store to an anonymous shared mapping.

**Cause.** The runtime learns of forks only through the C library's functions. No cheap call tells whether another process has a mapping. Counting every such mapping as shared would mend this, but brings back [undo-101](shared-volatile-store-commits.md), in which an attack's changes stay in a far more usual server.

**The fix.** Any fork write-protects the private pages of both processes. So the runtime writes to a page of its own when such a mapping is made, and again before a rewind. If `getrusage` counts a page fault for the second write, there has been a fork, and no rewind goes ahead. The page is read first, which takes the faults of swapping and of NUMA balancing. Any other fault errs towards sharing, so that an attack runs on or ends the worker.

Looking for `syscall` in the pass would have missed assembly files and unchecked libraries.

**The cost.** Two more system calls for each rewind, only in a process that has such a mapping. A program's seccomp filter now also allows `getrusage`. A kernel that counts no page faults still hides such a fork.

**Tests.** `a_fork_in_assembly_shares_a_mapping` and `a_mapping_that_follows_a_fork_is_not_shared`, in `containment/sightings.c`.
