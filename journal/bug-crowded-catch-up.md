# Hosts that share a core take far more than 5 s to catch up on 10,000 signatures

Ids: outside-9, crowded-1. Open.

**How it shows.** 83 hosts on one core missed 10,000 signatures and a handover. The slowest took 25.4 and 22.6 s in two runs. With 1,992 hosts on 24 idle cores,
the lab's `datacenter-10000-behind` took 13.6 s, and an outbreak in `power-cut-full-log` took 2.5 s.

**Cause.** Not found. The hosts are short of CPU: each used 343 ms, where 60 ms would keep the promise.

**The fix to try.** Profile one host. First see whether a new committee that is still copying evidence ever issues a cumulative certificate. Fewer hosts to a
core is not a fix.

**Test.** [`crowded_core_catches_up_slowly.py`](../testing/known-bugs/cases/crowded_core_catches_up_slowly.py) and
[`crowded_scenarios.py`](../testing/known-bugs/cases/crowded_scenarios.py), which needs 24 idle cores. Run `testing/known-bugs/run outside-9 crowded-1`.
