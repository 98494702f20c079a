# The guard takes an unknown byte to stay the same between two reads

Ids: agent-35, sandbox-25. Fixed.

Two reads of one place now count as two [unknown bytes](../decisions/unknown-bytes.md), if anything that could change it comes between them. The rest of this file describes the twin.

**How it showed.** A program read the byte after a block, allocated another block, and read the byte again. With glibc it had changed. The guard tried all 256 values, found the two reads equal each time, and took that for a proof.
It reported a fault that needed them to be equal (agent-35), and gave a plain `allow` to an exploit that needed them to differ (sandbox-25).

**Cause.** Two reads of one place counted as one unknown byte, and each replay gives that byte one value.

**Fix.** The 256 values are no proof for a report if the byte was read twice. A taint run still is one.

**Still open.** The plain `allow`, behind a tolerated read or one that AddressSanitizer would miss. We tried the same rule there. It stopped the exploit, but a benign request for which a lexer compares the byte after its input with two characters was then unchecked too, and `--fail closed` would refuse such traffic. Two reads have 65,536 pairs of values, which are too many to try.

**Test.** `a_fault_that_needs_a_byte_to_stay_the_same_between_two_reads_is_not_reported` in `crates/sandbox/tests/unseen_reads.rs`. The open part is an expected failure there.

**Cost.** An attack that compares an unknown byte that it reads twice is unchecked and not held, unless its bug has a signature.
