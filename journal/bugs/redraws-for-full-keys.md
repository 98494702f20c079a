# Members redrew without end for a host that could not save a term's key

Ids: core-283. Fixed.

An independent test of the fix of [core-281](redraws-for-a-full-disk.md) found it. [The redraw](crowded-datacenter.md) caused it.

**How it showed.** One datacenter's hosts had room in `data`, but none in `keys`. The members went on redrawing, and each handover left the committee crowded. `cordon status` was right: it named the failing disks, and promised no draw.

**Cause.** The agent notes a failed write to `keys` for its metrics and its census, but `Host::unfit_for` knows only of the store. So the host answers the members' call, and then cannot accept.

**Fix.** The agent tells the host of such failures, and the host does not answer the call while they last. It may take one redraw for it to meet the first.

**Test.** [`redraws_for_full_keys.py`](../../testing/known-bugs/cases/network/redraws_for_full_keys.py).
