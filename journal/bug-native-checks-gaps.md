# Faults that the checks inside a server miss

Ids: checks-1, checks-2, checks-3, checks-4, checks-5. Open.

AddressSanitizer reports each of these. The tests are in `crates/native/compiler/tests/compiler/known_bugs.rs`.

| Id | How it shows | Cause | A fix |
|---|---|---|---|
| checks-1 | An access to an unmapped address, other than through a null pointer, crashes the server and gets no signature | Its shadow is zero, and nothing leads from the crash to a site | List each checked access's address with `!pcsections`, and raise the fault from a handler. A named site would ask the kernel whether the page is mapped |
| checks-2 | A use of a stack variable after its scope, or its function, has ended is missed | A variable is on record for its function's whole call. Clang marks scopes only when it optimises | Ask clang for the marks at every level, and change the record at each |
| checks-3 | A pool block that is older than the signature has only its whole pool's bounds | A dormant pool allocator records nothing | None is cheap. Restart the workers after such a signature, if they keep pool blocks for long |
| checks-4 | An overrun inside `readv`, `recvmsg`, `fscanf`, `strftime`, the wide-character functions and others is missed | `pass/library.cpp` has no rule for them | Add the rules |
| checks-5 | At a named site, an overrun of a stack variable of up to 16 bytes that is no array is missed, unless a signature names that variable too | Such variables are kept off the record. With them, the record took 5% of an armed Redis's profile, and without them 1.3% | Record a whole frame in a few inline instructions |

These narrower gaps have no test:

- A dormant function's stack arrays have no bounds until it resumes, unless it is `main`, starts a thread, or takes input through
  functions in its own file.
- A block that was freed before its signature arrived is noticed only at the named site, and only until its slot is used again.
- An older block may have only one byte of padding, so an access at another site can jump over it.
- A `read` that was already waiting when the signature arrived is not limited to its buffer.
- Thread-local variables, and the masked and gathering accesses of AVX, are not checked.
