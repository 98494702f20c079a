# An archivist asked without end for evidence that was no longer its share

Ids: seeds-5. Fixed.

**How it showed.** In a random run two of the first members left, one after the other. An archivist with no seat then said `copying` until the next handover, and no host answered its requests.

**Cause.** Archivists stand in for evidence replicas that have left, and a change of archivists moves some signatures from one to another.
The host added its new share to what it lacked, but kept what it had yet to copy of its old share, which it no longer had the right to see.

**Fix.** When a host leaves, an archivist with no seat also drops what is no longer its share.

**Test.** `an_archivist_stops_missing_evidence_that_has_become_another_archivists_share`, among the host's tests.

**Cost.** None.
