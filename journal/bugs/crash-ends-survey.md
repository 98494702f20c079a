# A crash at the wrong moment still ended a survey

Ids: seeds-8. Fixed.

**How it showed.** In a script, as in [seeds-7](restart-ends-survey.md), more than f members had lost their disks and the notes beside their keys. One fetched a block with its own seal, and crashed while it wrote that step's records.
After its restart it voted with no survey, which could fork the log.

**Cause.** The block was written before the record of the loss that it shows. A start does not look for seals in its own store, and does not fetch that block again.

**Fix.** The record is written before the block.

**Test.** `a_crash_while_the_block_is_written_does_not_end_a_survey`, in `crates/protocol/host/tests/host/surveys.rs`, restarts the member after each write of that step.

**Cost.** None. A power cut that tears the record and keeps the block after it still counts only as damage, since it looks like [any other power cut](survey-after-power-cut.md).
That breaks no promise, because more than f members must also have lost the notes beside their keys: B6 covers crashes, D33 covers lost data, and [the survey is only a precaution](../../docs/safety.md#4-beyond-f) once `keys` is rolled back too.
