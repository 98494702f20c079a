# Faults that the checks inside a server miss

Ids: checks-3, checks-6. Open.

AddressSanitizer reports each of these. The tests are in `crates/native/compiler/tests/compiler/known_bugs.rs`. [Four others are fixed](closing-the-checks-gaps.md).

| Id | How it shows | Cause | A fix |
|---|---|---|---|
| checks-3 | A pool block that is older than the signature is overrun unnoticed, if the overrun reaches no later block of that pool, or its pointer has itself moved there. The same goes for any older block of a pool that carves up more than 64 KB at a time, memory that is not from `malloc`, or more than one block for each 32 bytes | A dormant pool's blocks have no padding. A pool may also let its latest block grow in place, which looks just like an overrun | Give every pool block a stand-in even while dormant. Stand-ins took nginx from 0.68 of a plain build's speed to 0.57 |
| checks-6 | A use of a stack variable after its function has returned is missed. If the function is inlined, it is caught as a use after scope, so one build may get a signature that another cannot enforce | Later frames use the same addresses | Put watched frames on the heap, as AddressSanitizer does |

These narrower gaps have no test:

- A dormant function's stack arrays have no bounds until it resumes, unless it is `main`, starts a thread, or takes input through
  functions in its own file.
- A block that was freed before its signature arrived is noticed only at the named site, and only until its slot is used again.
- An older block may have only one byte of padding, so an access at another site can jump over it.
- A `read` that was already waiting when the signature arrived is not limited to its buffer. Nor are the later messages of a `recvmmsg`, which are judged only afterwards.
- A crash inside a library is named only if frame pointers lead from there to checked code. A crash handler that exits or aborts, without raising the signal again, hides it.
- Thread-local variables, and the masked and gathering accesses of AVX, are not checked.
