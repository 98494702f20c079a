# A rotated log in xz was read as text

Ids: clients-83. Fixed.

An independent test of the fixes to `cordon watch` found it. At each start, an intact log of 100,000 lines gave 4,124 warnings of damaged lines.

**Cause.** The search for rotated copies takes any suffix, and all but `.gz` counted as text.

**Fix.** A copy with another compressor's extension gets one warning that names the file and the cause. Its alerts are still not read.

**Test.** `a_copy_from_another_compressor_is_not_read_as_text` in `crates/daemon/client/src/rotated.rs`.
