# An operator approved more than `approve --show` showed

Ids: operator-8, operator-13, operator-26. Fixed.

**How it showed.** A draft with the serial number 2^64-1 was shown as `observe toy off`, and after its approval no command could be valid again. An update with a thief's link key was shown like an honest one. Of two drafted updates of one host, the second brought back the key that the first had replaced. After one fast clock, two drafts had the same file name.

**Cause.** The serial number came from the drafter's clock, and any higher one was valid. A command did not name the state that it was made for. `--show` printed only the line that `cordon log` has.

**Fix.** The serial number is one more than the last, and the approvals cover the state that the command acts on. A command that loses a race is made again only if that state is unchanged. `--show` prints every field, with what changes. A draft's file is named by its hash, which `approve` checks. Before it seals an activation, `approve` repeats the upgrade's replays.

**Test.** `no_command_can_use_up_the_serial_numbers`, `an_update_cannot_undo_one_that_came_after_it_was_made` and `commands_need_two_of_three_keys`.

**Cost.** The format of a command changes. Of several drafts only the first to be approved takes effect, and the others must be made again.

**Two bugs in the first fix.** `--show` printed "approved by" without checking the seals, so a thief could put a colleague's name on a draft. `approve` now refuses such a file. The test is `testing/known-bugs/cases/operators/forged_approval.py`.
A thief could also get an activation approved that claimed entries from the future, and hold it until a new signature had come, which the activation would lift. `approve` refuses that too (`activation_from_the_future.py`).
