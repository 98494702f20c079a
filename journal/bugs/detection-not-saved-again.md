# A detection got 202 on the strength of a record that a start would drop

Ids: storage-19. Fixed.

**How it showed.** A host had saved a detection, and then caught up on one page that ordered, revoked and allowed its signature. It accepted the next detection of that bug without saving it.

**Cause.** The host saves one input for each open signature, and looked for closed ones only after the whole page. A start reads block by block, and drops the first record as ordered.

**Fix.** The host also looks after each revocation.

**Test.** `a_bug_is_saved_again_after_one_page_has_ordered_revoked_and_allowed_it`.

**Cost.** None.
