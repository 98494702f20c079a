# An agent that could not copy its code cache into memory did not start

Ids: agent-40. Fixed.

**How it showed.** With a full code cache, and `ulimit -f` below the size of its native code, an agent died of SIGXFSZ as it started. With an empty cache, and `memfd_create` refused, it exited with an error.
It had started in both cases before [it mapped copies in memory](mapped-module.md).

**Cause.** The limit holds for a memfd too, and the agent fell back to the file only if that signal was ignored. It never fell back for a file that it had just made.

**Fix.** It compares the size with the limit before it copies, and falls back for a new file too.

**Test.** `testing/known-bugs/run agent-40`.

**Cost.** Such an agent shares no copy with the others on its machine.
