# A harmless request is `unchecked` if it calls `stat` on its log, or `realpath` on a missing path

Ids: verdict-451. Open.

**Found by** an independent test of fixes to the sandbox.

**How it shows.** A request calls `stat` on `/var/log/app.log` before it appends to that file, as a server that rotates its log does. Another calls `realpath` on a path that the build lacks. `check` answers each with `unchecked`, for the reason `over_budget`, so a service with `block_unchecked` would block them. Commit 97854cde and release 0.2.0 allow both.

**Cause.** It is the cost of two fixes, without which `check` allowed exploits. A miss [under `/var/log`](dev-and-logs-count-as-packed.md) now casts doubt, and so does [one by `readlink`](exploit-behind-other-file-calls.md), which `realpath` calls. The sandbox cannot know what the real machine would have answered.

**What helps.** Name the log itself in `files`, with an empty stand-in. An empty folder for `/var/log` changes nothing. For `realpath`, name a folder above the path.

**Test.** `testing/known-bugs/run verdict-451`, an expected failure.
