# A damaged byte in an unpacked build lasts until a reboot

Ids: K33. Open.

**Who found it.** A long run with disk faults.

**How it showed.** Flipped bits in the cache once made `cordon audit` find no evidence for a true entry.

**Cause.** Only the sizes and dates of unpacked files are checked.

**Why it is open.** No fix was attempted. A bundle has one hash, of its compressed contents, so a check at each start would unpack it all again on a witness's critical path. A hash for each file needs a new format. [Deleting the cache](deleted-cache-changes-verdicts.md) now mends it at once.

**Test.** `a_damaged_byte_in_an_unpacked_build_is_mended` is an expected failure.
