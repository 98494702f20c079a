# Requests that a fault needs only for their number leave the host

Ids: verdict-90. Open.

**Found by** an independent attack on the fixes to recordings and builds.

**How it showed.** A server numbered its queries to a database. One attack's evidence held all 22 other clients' passwords and records.

**Cause.** Dropping any client shifts the numbers, and reads are overwritten only if over 64 differ.

**Fix.** None was tried. Stand-ins would have to keep each reply's number, so they must be made word by word.

**Test.** [`numbered_queries.py`](../../testing/known-bugs/cases/recordings/numbered_queries.py), an expected failure. It depends on real time, so it does not gate CI.
