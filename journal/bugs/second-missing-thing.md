# A replay is judged with only the first thing that it missed

Ids: verdict-64. Partly fixed.

**Who found it.** An independent attack on the sandbox's fixes.

**How it showed.** A harmless request was signed if one helper used two missing variables or files, `secure_getenv`, or a pid file. `check` allowed a confirmed exploit that first needed `/proc/loadavg`, a folder, two files, or a file's contents after `access`.

**Cause.** The [second replay](../decisions/missing-files.md) had only what the first had missed, always as a plain file, and its own misses were ignored.

**Fix.** The replay is repeated on [the full machine](../decisions/full-machine.md). `secure_getenv` counts, as does a pid file outside start-up. A build carries its own replay library, so a stored one needs `cordon upgrade`. The exploit that was allowed has [its own file](exploit-behind-a-kernels-file.md).

**Failed attempt.** Repeating the replay with each new miss, up to 16 times, [left gaps](misses-beyond-the-lists.md).

**What remains.** A crash is signed if the program tests for the variable, goes on without it, and then needs its real value. On a machine without the variable that crash is real, and no replay can tell which machine a fleet has.

**Second failed attempt.** We doubted every crash in a server that has asked for a missing variable. That ended the false signature. But real crashes then went unsigned too, among them one that needs no variable at all, in `asking_for_a_missing_file_hides_no_real_fault`, and one in `a_fault_is_real_if_the_client_can_name_something_that_no_machine_has`. One `getenv` would cost a server all its signatures for crashes, so it was undone.

**Test.** `a_crash_for_want_of_several_things_proves_nothing`. The expected failure is `a_crash_for_want_of_a_variables_real_value_proves_nothing`.
