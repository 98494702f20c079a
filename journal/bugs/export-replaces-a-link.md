# An export replaced a symbolic link

Ids: tools-21. Fixed.

An independent test of the operator's tools found it. The backup behind the link stayed stale, and the secret lay where the link had been.

**Cause.** The file was renamed over the link.

**Fix.** Every file of the operator is saved where its link points.

**Test.** `a_file_is_saved_where_its_link_points`.
