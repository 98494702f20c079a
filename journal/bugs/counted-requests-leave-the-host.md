# Requests that a fault needs only for their number leave the host

Ids: verdict-90. Fixed.

**Found by** an independent attack on the fixes to recordings and builds.

**How it showed.** A server numbered its queries to a database. One attack's evidence held all 22 other clients' passwords and records.

**Cause.** Dropping any client shifts the numbers, and reads are overwritten only if over 64 differ.

**Fix.** The minimiser's last step overwrites every word that the fault does not need, in every read that stays. Equal words get equal stand-ins, so a reply still matches its query. If time runs out before several senders' words have been tried, nothing is reported. The step has [other limits](attack-needs-every-word.md). [The decision](../decisions/minimiser.md) has the cost.

**Tests.** `requests_that_are_needed_only_for_their_number_are_overwritten` in `cordon-replay`, and [`numbered_queries.py`](../../testing/known-bugs/cases/recordings/numbered_queries.py), which depends on real time and so does not gate CI.
