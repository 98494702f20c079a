# A real crash gets no signature if a file that start-up misses would turn the attack away

Ids: verdict-147. Open.

**Found by** following the leads of an independent attack on the sandbox.

**How it showed.** A server crashed on a path that it takes only without an optional file. The replay abstained.

**Cause.** A crash [does not count](../decisions/missing-files.md) if an empty file avoids it.

**Why it is open.** The same build and input are harmless on a fleet that has the file, so [no replay can decide](../decisions/full-machine.md). `build` names the path. With its folder in `files`, the miss is real.

**Test.** `a_crash_is_real_although_a_file_that_no_machine_has_would_turn_the_attack_away`, an expected failure.
