# An attack that answered a number from `random` got no signature

Ids: sandbox-503. Fixed.

**Found by** a tester, with a resolver that draws the id of each query in that way.

**How it showed.** The detector stopped the write, but the replay drew another id, and so ignored the answer.

**Cause.** Only the kernel's random bytes were recorded. The generator had been seeded in start-up, and had moved on since.

**Fix.** [Each result is recorded](../decisions/recorder.md#rules-that-were-not-obvious), in a note.

**Test.** `testing/known-bugs/run sandbox-503`.
