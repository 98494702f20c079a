# A mark that 0.2.0 had raised counted as damaged

Ids: core-33. Fixed.

An independent attack on the fix of core-13 found it. That fix had caused it.

**How it showed.** A host went back to 0.2.0, obeyed a revocation, and was upgraded again. On an older `data`, and cut off, it blocked with the revoked signature.

**Cause.** 0.2.0 writes 20 digits and a newline in place. The check of the earlier height stayed behind them, and no longer matched.

**Fix.** The check now follows the digits after a space. The newline of 0.2.0 overwrites that space, and so shows that the rest does not apply. It costs nothing.

**Test.** `a_mark_that_an_earlier_version_has_raised_in_place_is_believed`.
