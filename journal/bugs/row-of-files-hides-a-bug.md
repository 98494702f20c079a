# An attack hides behind missing files that have nothing to do with it

Ids: verdict-70. Fixed.

**Found by** an independent attack on the sandbox's fixes.

**How it showed.** An overflow got no signature if the attacker first asked for a file that was named after the attack's command, or made the server open files until one was missing. Release 0.2.0 signed both.

**Cause.** [Renaming](client-chosen-path-hides-a-bug.md) changed the command too. And each further replay found one more missing file, so [the last confirmed nothing](many-missing-files.md).

**Fix.** A bisection finds the fewest copies of a name to change. One replay on [the full machine](../decisions/full-machine.md) finds the whole row of files, which ends after 2,000.

**Test.** `a_missing_file_that_is_named_after_the_attack_does_not_hide_it` and `an_endless_row_of_missing_files_hides_no_real_fault`.
