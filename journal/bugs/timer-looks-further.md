# A timer that looks for a second file makes every check `unchecked`

Ids: verdict-188. Fixed. Ids: verdict-151. Open.

**Found by** an independent test of fixes to the sandbox.

**How it shows.** A timer calls `stat` on a file that the build lacks, and on another only if the first exists. No harmless request is allowed. The same happens if it opens the first, as a timer that reloads its settings does (verdict-151).

**Cause.** [The first file is imagined](exploit-behind-a-watched-file.md), but not in the replay with no client. So what the timer does next is blamed on the request.

**Fix.** The replay with no client runs on the same machine as the request. That ends verdict-188.

**What remains.** Opening the file still casts doubt. The request may open it too, so excusing that would allow an exploit that needs its contents.

**Test.** The case `timer_looks_further.py`. The expected failure is `timer_opens_what_it_finds.py`.
