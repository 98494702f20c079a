# Deleting the code cache gets a harmless request signed, and an exploit allowed

Ids: record-4, verdict-26. Fixed.

**Who found it.** An independent test of the whole system under faults, and one of the sandbox.

**How it showed.** After the cache was deleted, as the manual allows, a server that opens a file for each request crashed on a benign sample in every warm sandbox. That sample was certified, and hosts allowed a confirmed exploit.

**Cause.** The unpacked files were checked only when a snapshot started.

**Fix.** A snapshot notes the inode and the time of change of each unpacked folder and mount point. It compares them after start-up and after every replay. If one differs, the result is thrown away, the build is unpacked again, and the replay is repeated. Checking afterwards leaves no gap, and works for stored builds too.

**Cost.** One `stat` for each packed folder, after each replay that has a fork of its own.

**Test.** `deleting_the_cache_or_any_part_of_it_changes_no_verdict`.
