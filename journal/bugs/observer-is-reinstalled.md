# The status names a reinstalled host as an observer that it no longer is

Ids: tools-137. Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** An entry was observed with `--host`. That host left, and joined again under its name. It then blocked by the signature, while `cordon status` still said that it only observed. With `--except --host`, no host enforced the signature, while the status said that this one did.

**Cause.** An observation holds the host's id, and the new host has another. `observers::describe` prints the name that the old id had, with no sign that it has left.

**Fix.** Such a host is printed as `a former h5 that has left`. The observation does not pass to the new host, since that would change how hosts read a log. The operator gives it again.

**Test.** [`observer_is_reinstalled.py`](../../testing/known-bugs/cases/operators/observer_is_reinstalled.py).
