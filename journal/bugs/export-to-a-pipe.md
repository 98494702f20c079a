# An export replaces a named pipe

Ids: tools-139. Open.

**Found by** an independent test of the operator's tools.

**How it showed.** `cordon audit --export` was given a named pipe, as for a backup that is encrypted on its way. It succeeded, the reader got nothing, and the unencrypted export lay in the pipe's place.

**Cause.** `save_without_loss` takes anything of length 0 for a vacant path, and renames a new file over it. By that code it would replace a device too.

**Test.** [`export_to_a_pipe.py`](../../testing/known-bugs/cases/operators/export_to_a_pipe.py).
