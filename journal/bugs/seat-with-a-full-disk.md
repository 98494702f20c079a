# Hosts with a full disk took seats

Ids: core-1. Fixed.

An independent test of the core found it.

**How it showed.** f+1 nominees accepted with the end of the log only in memory. The committee paused until their disks were mended.

**Cause.** A nominee's log counted as durable without any sync, and a failing disk was not asked about.

**Fix.** A nominee accepts only after a sync that it asked for since its nomination, and not while a build runs from memory. That costs one more sync, beside that of its new key.

**Test.** The simulator's `a_host_whose_data_is_full_takes_no_seat`.
