# Faults that the checks inside a server miss

Ids: checks-6, checks-8, checks-9, checks-10. Open.

The tests are in `crates/native/compiler/tests/compiler/known_bugs.rs`. [Four others](closing-the-checks-gaps.md) and [checks-3](annexes-and-gaps.md) are fixed.

| Id | How it shows | Cause | A fix |
|---|---|---|---|
| checks-6 | A use of a stack variable after its function has returned is missed if the function is unoptimised, variadic or takes a struct in memory, if the call began before arming or deep in the stack, if another thread makes the use, or if a later frame covers the variable | Such a call has [no gap](annexes-and-gaps.md), or the address is in use again | Put watched frames on the heap, as AddressSanitizer does |
| checks-8 | An overrun is missed in `iconv`, the numbers that `fscanf` and `scanf` store, and any other call with no rule in `library.cpp` | The C library is not compiled with checks | Add a rule for each, as `gmtime_r`, `localtime_r`, `inet_pton` and `sscanf`'s numbers now have. The last two are tried first, so a result that is never stored is no fault. `iconv` and streams have state, so they cannot be tried |
| checks-9 | A wild call that lands in code has no name. Of 200 start-ups of a small program, 86 gave none with the pointer's two low bytes overwritten. All gave one with four or eight | A call is judged only by its crash, and by then other code has run | Check each indirect call's target against the starts of functions |
| checks-10 | A tolerated over-read excuses an under-read of no greater extent at its site, if the base pointer is itself outside the object | Such an address may as well be past the object before. Which is blamed depends on the heap's layout, so a side would make tolerated reads fault by chance | Keep the base with stored pointers |

These narrower gaps have no test:

- A dormant function's stack arrays have no bounds until it resumes, unless it is `main`, starts a thread, or takes input through
  functions in its own file.
- A block that was freed before its signature arrived is noticed only at the named site, and only until its slot is used again.
- An older block may have only one byte of padding, so an access at another site can jump over it.
- A `read` that was already waiting when the signature arrived is not limited to its buffer. Nor are the later messages of a `recvmmsg`, which are judged only afterwards.
- A crash inside a library is named only if frame pointers lead from there to checked code. On a live server, a crash handler that exits or aborts, without raising the signal again, hides it.
- Thread-local variables, and the masked and gathering accesses of AVX, are not checked.
