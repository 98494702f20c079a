# A crash that 1 TiB would avoid is neither signed nor blocked

Ids: verdict-191. Open.

**Found by** an independent test of fixes to the sandbox.

**How it shows.** A server crashes if a client asks for more memory than `/proc/meminfo` shows. A detection that asks for 1,000 GB is refused. `check` answers `unchecked` for it, even once a larger request has got the bug signed.

**Cause.** A regression from [the second replay with 1 TiB](made-up-figures-are-believed.md). Reading the figures counts as missing a file, so `avoided_by` doubts each crash that the larger figures avoid.

**Why it is open.** On a fleet with 1 TiB the same build and request do not crash, and a replay does not know which fleet it is in.

**Test.** The case `crash_for_want_of_memory.py`, an expected failure.
