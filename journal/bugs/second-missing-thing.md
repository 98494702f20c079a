# A replay is judged with only the first thing that it missed

Ids: verdict-64, verdict-65. Partly fixed.

**Who found it.** An independent attack on the sandbox's fixes.

**How it showed.** A harmless request was signed if one helper used two missing variables or files, `secure_getenv`, or a pid file. `check` allowed a confirmed exploit that first needed `/proc/loadavg`, a folder, two files, or a file's contents after `access`.

**Cause.** The [second replay](../decisions/missing-files.md) had only what the first had missed, always as a plain file, and its own misses were ignored.

**Fix.** A replay is repeated until it misses nothing new, up to 16 times. Paths that it only asks about are tried as folders too. Opening an imagined file leaves the request unchecked. Files in `/proc` and `/sys` are imagined for a clean request too. `secure_getenv` counts, as does a pid file outside start-up. A build carries its own replay library, so a stored one needs `cordon upgrade`.

**What remains.** An imagined variable is "1", so a crash that only its real value avoids is signed. An exploit that needs the contents of a file in `/proc` is allowed. Calling every such request unchecked was not tried, since servers read those files from timers, which run in every replay.

**Cost.** A clean request takes one more replay if it misses a file in `/proc`, or asks about a missing path.

**Test.** `a_crash_for_want_of_several_things_proves_nothing` and `a_request_that_turns_back_for_want_of_a_file_or_folder_is_not_clean`. The expected failures are `a_crash_for_want_of_a_variables_real_value_proves_nothing` and `a_request_that_needs_the_contents_of_a_kernels_file_is_not_clean`.
