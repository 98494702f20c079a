# A timer that looks for a second file makes every check `unchecked`

Ids: verdict-188. Open.

**Found by** an independent test of fixes to the sandbox.

**How it shows.** A timer calls `stat` on a file that the build lacks, and on another only if the first exists. No harmless request is allowed. The same happens if it opens the first, as a timer that reloads its settings does.

**Cause.** [The first file is imagined](exploit-behind-a-watched-file.md), but not in the replay with no client. So what the timer does next is blamed on the request.

**Test.** The case `timer_looks_further.py`, an expected failure.
