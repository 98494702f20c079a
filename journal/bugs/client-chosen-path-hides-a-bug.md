# A file that the client names hides a real bug

Ids: verdict-60, verdict-70. Partly fixed.

**Who found it.** An independent attack on the sandbox's fixes.

**How it showed.** An overflow on the path for "no such user" got no signature if the server opened `/var/mail/NAME.box`. Nor did an unrelated one, if the attacker first asked for a file that was named after the attack's command. Release 0.2.0 signed both.

**Cause.** The [test of whether a client chose a path](../decisions/missing-files.md) sought only its whole last part in the input, and changed every copy.

**Fix.** Each word of the path is tried, and then each word's ends. If changing every copy loses the fault, a bisection finds the fewest first copies that rename the file. These are only guesses at an input: the fault counts only if a replay then has it although the first files are there. An input that defeats every guess is `unchecked`, and unsigned.

**What remains.** A name that the server decodes or hashes defeats every guess (verdict-60). Changing the input's longest word found it, but [signed harmless requests](key-that-picks-a-shard.md). An attack also stays unsigned if it first makes the server open [over 16 missing files in turn](many-missing-files.md) (verdict-70).

**Cost.** A fault that an empty file avoids takes up to 19 guesses, each with a bisection. Other inputs take none.

**Test.** `a_fault_for_want_of_a_file_is_real_if_the_client_chose_any_part_of_the_path` and `a_missing_file_that_is_named_after_the_attack_does_not_hide_it`. The expected failures are `a_fault_is_real_if_the_missing_path_is_computed_from_the_clients_name` and `an_endless_row_of_missing_files_hides_no_real_fault`.
