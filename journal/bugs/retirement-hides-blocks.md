# Retiring a service hides its blocks, and the entries of its attacks

Ids: tools-223. Open.

**Found by** an independent test of the operator's tools.

**How it shows.** After a service is retired and enrolled again, the dashboard's total lacks its earlier blocks, although no agent has restarted and the metrics still have them. `cordon explain ID` shows an earlier attack without the entry that stopped it. 0.2.0 does the same.

**Cause.** The dashboard adds up only the rows of the enrolled services' present signatures. `Attack::new` takes the entry from the present ruling, which a retired service lacks.

**Test.** [`retirement_hides_blocks.py`](../../testing/known-bugs/cases/operators/retirement_hides_blocks.py), an expected failure.
