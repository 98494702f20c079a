# Faults that the checks inside a server miss

Ids: checks-6. Partly fixed.

Ids: checks-20. Fixed. The WebAssembly engine found all three of its cases. A variable of 5 to 8 bytes is now padded to 32, as AddressSanitizer does,
and a harness looks for poison when it uses a global by name. The third was no gap in a check: the replay abstained in `iconv_open`.
A program that imports that is now packed with the C library's converters.

Ids: checks-8, checks-9, checks-10. Fixed.

[Four others](../decisions/closing-the-checks-gaps.md) and [checks-3](../decisions/annexes-and-gaps.md) were fixed earlier. The open part's test is in `known_bugs.rs` of `cordon-compiler`.

| Id | What was missed | Fix | What is left, and why |
|---|---|---|---|
| checks-6 | A use after return, if the function was unoptimised, variadic or took a struct in memory | Such a call cannot start again below [a gap](../decisions/annexes-and-gaps.md), so it leaves one in its own frame and moves its variables below that | A call that began before arming or deep in the stack, and a variable that a later frame covers. AddressSanitizer moves frames to the heap, which would break programs that measure or scan their stacks. An unoptimised function that calls itself has no gap either: its frame grew by 32 bytes, and a correct recursion in `idioms.c` faulted |
| checks-6 | A use after return by another thread, which cannot tell a finished variable from a library's live one | A thread publishes its stack pointer while it waits in the C library. A correct program keeps a variable until the access is over, so the use of a named one can wait 50 ms for that | A thread that is busy for longer, waits inside another library, or has ended. A stream's callback and a signal's handler each caused a false fault, so reading a stream is no rest, and a signal ends one. A wait in vain is not repeated before the next rest, since it had cost 50 ms for every 8 bytes. A detector does not wait. A signal would get the stack pointer at once, but would interrupt the program's calls |
| checks-8 | Overruns in `iconv`, in the numbers that `fscanf` stores, and in paths and names. An `alloca` larger than the stack | `iconv` has state and cannot be tried first, so it is limited to its buffer's padding and judged afterwards, as `read` is | Calls with no rule in `library.cpp`, which the manual lists as unchecked. AddressSanitizer has rules for more of those that fill a struct of a fixed size |
| checks-9 | A wild call that landed in code. Of 200 start-ups of a small program, 86 gave no name with the pointer's two low bytes overwritten | A detector, a replay and a named call look the target up in the unwinder's tables. The middle of a function that Cordon compiled is a fault | The start of a function, the padding before it, and other libraries' code. Checking types would block correct casts, and assembly may have several entries. AddressSanitizer checks no call |
| checks-10 | An under-read through a stored pointer had no side, so a tolerated over-read excused it | It has no side only if it would also be tolerated as an overrun of the object before | A benign sample's under-read of this kind still excuses both sides |

The seeded comparison also found that a helper's own variables can cover a dead one, since each gap's size is fixed by its key. A detector then misses the first attack.

Moving only a named variable off the stack was considered, and not built. A detector would still miss the first attack, and a collector that scans the stack would free what only that variable holds, in a request that trips nothing.

These narrower gaps have no test:

- A dormant function's stack arrays have no bounds until it resumes, unless it is `main`, starts a thread, or takes input through
  functions in its own file.
- A block that was freed before its signature arrived is noticed only at the named site, and only until its slot is used again.
- An older block may have only one byte of padding, so an access at another site can jump over it.
- A `read` that was already waiting when the signature arrived is not limited to its buffer. Nor are the later messages of a `recvmmsg`, which are judged only afterwards.
- A crash inside a library is named only if frame pointers lead from there to checked code. On a live server, a crash handler that exits or aborts, without raising the signal again, hides it.
- Thread-local variables, and the masked and gathering accesses of AVX, are not checked.
