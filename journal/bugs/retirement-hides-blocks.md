# Retiring a service hides its blocks, and the entries of its attacks

Ids: tools-223. Fixed.

**Found by** an independent test of the operator's tools.

**How it shows.** After a service is retired and enrolled again, the dashboard's total lacks its earlier blocks, although no agent has restarted and the metrics still have them. `cordon explain ID` shows an earlier attack without the entry that stopped it. 0.2.0 does the same.

**Cause.** The dashboard adds up only the rows of the enrolled services' present signatures. `Attack::new` takes the entry from the present ruling, which a retired service lacks.

**Fix.** The total has every signature's blocks, and a record goes by the last state before its service was retired.

**Test.** [`retirement_hides_blocks.py`](../../testing/known-bugs/cases/operators/retirement_hides_blocks.py).
