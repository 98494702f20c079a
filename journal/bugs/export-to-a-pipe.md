# An export replaces a named pipe

Ids: tools-139. Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** `cordon audit --export` was given a named pipe, as for a backup that is encrypted on its way. It succeeded, the reader got nothing, and the unencrypted export lay in the pipe's place.

**Cause.** `save_without_loss` takes anything of length 0 for a vacant path, and renames a new file over it. By that code it would replace a device too.

**Fix.** Every file that an operator's command replaces is refused if it is a pipe, a socket or a device. Nothing is saved beside it either. To write into it was rejected, since the command could not then promise that the export is on a disk.

**Test.** [`export_to_a_pipe.py`](../../testing/known-bugs/cases/operators/export_to_a_pipe.py).
