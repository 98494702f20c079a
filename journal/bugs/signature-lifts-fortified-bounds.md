# Any signature lifted the bounds of fortified reads

Ids: cc-110. Fixed.

A review of the checks suspected it, and a test confirmed it. A fortified `fread` of 600 bytes into an array of 32 aborts a plain or dormant program. Once an unrelated bug had a signature, it overran the array unseen.

**Cause.** Checked code lifts the C library's bound, so that the checks can name and stop the overrun. It did so even where nothing was watched.

**Fix.** The bound is lifted only in a detector, or if a signature for an overrun names the call or its buffer.

**Test.** `another_bugs_signature_leaves_a_fortified_read_its_bound` in `crates/native/compiler/tests/compiler/overruns.rs`.
