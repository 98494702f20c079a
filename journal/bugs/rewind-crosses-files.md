# A rewind crosses a journal, a named pipe or a locked file

Ids: undo-17, undo-32. Fixed.

**Found by** an independent test of containment.

**How it showed.** A journal on descriptor 1 held 1005 while memory held 5. A job from a named pipe was lost. The server lost its lock on its data file.

**Cause.** Descriptors 1 and 2 were always logs, any opened file could be read again, and any could be closed.

**The fix.** A standard descriptor that has been closed is no log until `dup2` sets it. Opening commits unless the file is regular and unlocked, a folder, or a device such as `/dev/null`. It costs an `fstat` for each `open`.

**Test.** Three scenes of `containment/calls.c`.
