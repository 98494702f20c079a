# An upgrade turned a harmless read into a signature

Ids: agent-3. Fixed.

**How it showed.** A guard reported a request that had a real fault and a harmless over-read, and an upgrade came before the log had that fault. Every host then blocked a legitimate request.

**Cause.** The host replayed the input on the new build, and submitted every bug that it tripped there.

**Fix.** It first replays the input on the old build. If the bug that was reported is one that a guard may report, it submits only such bugs on the new build. An operator's upgrade and an import likewise sign a read only in place of a read that had a signature.

**Test.** `testing/known-bugs/cases/overtaken_harmless_read.py`.

**Cost.** A host may have to load a retired module again, whose compiled code then stays in its cache. If that module is gone from its disk, and the input trips nothing but reads on the new build, it submits those reads, since a detector may have reported them.
