# `cordon watch` missed the crashes of an AFL++ run that was resumed

Ids: proxy-14. Fixed.

**How it showed.** A crash that had not been read when AFL++ renamed `crashes` to `crashes.DATE` was never submitted.

**Cause.** Only folders named `crashes` were scanned.

**Fix.** The renamed folders are scanned too.

**Test.** `crashes_are_still_taken_after_afl_has_resumed_and_renamed_their_folder`.

**Cost.** After a renaming the crashes are submitted once more, and the agent answers `covered`.
