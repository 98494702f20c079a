# A file that the client names hides a real bug

Ids: verdict-60. Partly fixed.

**Who found it.** An independent attack on the sandbox's fixes.

**How it showed.** An overflow on the path for "no such user" got no signature if the server opened `/var/mail/NAME.box`. Nor did an unrelated one, if the attacker first asked for a file that was named after the attack's command. Release 0.2.0 signed both.

**Cause.** The [test of whether a client chose a path](../decisions/missing-files.md) sought only its whole last part in the input, and changed every copy.

**Fix.** Each word of the path is tried, and then each word's ends. If changing every copy loses the fault, a bisection finds the fewest first copies that rename the file. These are only guesses at an input: the fault counts only if a replay then has it on [the full machine](../decisions/full-machine.md). An input that defeats every guess is `unchecked`, and unsigned.

**What remains.** A name that the server hashes, or decodes from base64, defeats every guess. Changing the input's longest word found it, but [signed harmless requests](key-that-picks-a-shard.md). No replay can tell the two apart: both servers map a key to one of some files, and only their machines know whether all of those exist.

**Cost.** A fault that an empty file avoids takes up to 76 guesses, each with a bisection. Other inputs take none.

**Test.** `a_fault_for_want_of_a_file_is_real_if_the_client_chose_any_part_of_the_path`. The expected failure is `a_fault_is_real_if_the_missing_path_is_computed_from_the_clients_name`.
