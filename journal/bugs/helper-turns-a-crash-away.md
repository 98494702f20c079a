# The stand-in for another program turns a crash away

Ids: verdict-280. Open.

**Found by** an independent test of fixes to the sandbox. It is a regression since commit b0ebf1a9.

**How it shows.** Before its null pointer, a request gives up if `popen` brings no line, or if `system("grep ...")` finds a banned name. A real server reaches the crash. The detection gets 422, and 35448d4e accepted it. So it went for a request that wrote to its helper after some work.

**Cause.** On the full machine, every program succeeds at once, with no output, and reads nothing. A crash counts only if it comes there too. But a real helper prints something, may exit with 1, and reads its input.

**Why it is open.** No rule can serve the exit status. `if (system(helper) == 0) return; crash();` is this case if the real helper exits with 1, and is the harmless request of `a_crash_for_want_of_another_program_is_not_signed_and_running_one_hides_no_other` if it exits with 0. The build and the input are the same. A stand-in that prints a made-up line was not built: it would sign a crash in a parser that no real output causes.

**Test.** The case `crash_after_a_helper.py`, an expected failure.
