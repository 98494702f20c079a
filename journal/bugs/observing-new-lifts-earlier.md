# A second `observe on --new` lifted earlier signatures

Ids: tools-25. Fixed.

An independent test of the operator's tools found it. New signatures were observed on one host, and one was confirmed. `on --new` for every host then lifted that one everywhere.

**Cause.** The log keeps the start of the first such command, so that a trial can be extended to more hosts.

**Fix.** If the command would have any further host observe, it first gives each earlier signature its present observers by its entry, and prints those entries. They then need `off --entry`. The log's rule is unchanged.

**Test.** `observing_new_signatures_on_more_hosts_lifts_no_earlier_one`.
