# A fork in assembly leaves a shared mapping counted as private

Ids: undo-120. Open.

**Found by** a review of [the fix for forks with no handlers](rewind-after-a-bare-fork.md).

**How it shows.** A program forks with its own `syscall` instruction. A rewind then erases the child's volatile store to an anonymous shared mapping.

**Cause.** The runtime learns of forks only through the C library's functions. No cheap call tells whether another process has a mapping. Counting every such mapping as shared would mend this, but brings back [undo-101](shared-volatile-store-commits.md), in which an attack's changes stay in a far more usual server.

**Test.** The expected failure is `a_fork_in_assembly_shares_a_mapping`, in `containment/scenes.rs`.
