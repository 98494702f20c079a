# 0.2.0 enrols a host in a fleet that it cannot read, and names another cause

Ids: core-282. Fixed.

An independent test of [roster format 2](crowded-datacenter.md) found it. That change caused it.

**How it showed.** `cordon join` of 0.2.0 was given a token of a fleet that 0.3.0 had founded. It spent the token's use and enrolled the host, so the fleet was `NOT HEALTHY`. It then exited with 3, and said either that UDP may not reach the host, or that the committee had not enrolled it and may be paused. It named no version. The same command of 0.3.0 finished the join.

**Cause.** The token still has format 1, so 0.2.0 takes it. It first meets the new format after the join is in the log, and treats a roster that it cannot read as one that has not arrived.

**An attempt.** Fleets that allow redraws gave tokens that begin with `cordon2.`, which 0.2.0 refuses by name before it sends anything. That was written, and taken out before it was run: each step of a format raises the minor version, and 0.3.0 has had its one. It can come with 0.4.0. A mark inside a token of format 1 would also stop the join, but 0.2.0 would call that token damaged.

**Fix.** The fleet refuses. A new host's request had one field that nothing read, `seen`, and 0.2.0 leaves it at 0. This version sets it to 1. `cordon init`, and any host of a fleet that allows redraws, answer a 0 with a refusal that names the version, which 0.2.0 prints. No format and no rule of the log has changed.

**Test.** [`join_by_the_release.py`](../../testing/known-bugs/cases/joins/join_by_the_release.py) sends the request as 0.2.0 makes it. By hand, 0.2.0 itself was refused by a new fleet and by `cordon init`, and still joined a fleet that it had founded.
