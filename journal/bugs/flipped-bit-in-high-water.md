# One flipped bit in `keys/high-water` kept a host unready for good

Ids: core-13. Fixed.

An independent test of the core found it.

**How it showed.** A host had the fleet's whole log, and stayed `catching_up`. Nothing pointed to the file.

**Cause.** The mark was 20 digits with no check. An error in reading it also counted as an empty file, so a later write could lower it.

**Fix.** The mark, and the notes of lifts, have a check. It is written in blanks, so 0.2.0 reads the files as before. A mark that fails it is logged by name and counts as lost. After an error in reading, the write fails and is repeated. `anchors` and `last-vote` still have no check. Damage to them left no host unfit in that test.

**Test.** `a_mark_with_a_flipped_bit_is_not_believed_and_one_without_a_check_is`.
