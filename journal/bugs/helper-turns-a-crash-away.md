# The stand-in for another program turns a crash away

Ids: verdict-280. Open.

**Found by** an independent test of fixes to the sandbox. It is a regression since commit b0ebf1a9.

**How it shows.** Before its null pointer, a request gives up if `popen` brings no line, or if `system("grep ...")` finds a banned name. A real server reaches the crash. The detection gets 422, and 35448d4e accepted it. So it went for a request that wrote to its helper after some work.

**Cause.** On the full machine, every program succeeds at once, with no output, and reads nothing. A crash counts only if it comes there too. But a real helper prints something, may exit with 1, and reads its input.

**Test.** The case `crash_after_a_helper.py`, an expected failure.
