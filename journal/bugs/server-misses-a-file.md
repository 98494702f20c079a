# A server that misses a file or a variable gets no warning and no doubt

Ids: verdict-11, verdict-40. Partly fixed.

**Who found it.** An independent test of the sandbox.

**How it showed.** With a file left out of `files`, or a variable that every real server has, a harmless request crashed in the sandbox and was signed. An exploit behind the file got a plain `allow`.

**Cause.** Misses were reported only for a harness.

**Fix.** `build` names the paths. A replay that misses something is [repeated as if that were there](../decisions/missing-files.md), and a fault that then goes away is no evidence. A fault that only the file's real contents avoid is [still signed](unnoticed-differences.md), and [other gaps remain](second-missing-thing.md). A build carries its own replay library, so a stored one needs `cordon upgrade`.

What is left cannot be decided. Two fleets can have the same build and evidence, where only one's machines have the file. The fault is real in the other, and a replay gets the same input in both. Signing neither [was tried for files](unnoticed-differences.md) and [for variables](second-missing-thing.md), and lost real crashes.

**Cost.** A request that opens a file outside the packed folders is unchecked. A crash in a server whose start-up missed something costs further starts.

**Test.** `a_fault_that_rests_on_a_missing_file_or_variable_proves_nothing` and `asking_for_a_missing_file_hides_no_real_fault`.
