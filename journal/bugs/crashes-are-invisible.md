# The status stayed "protected" while attacks killed workers

Ids: contain-14. Fixed.

**Found by** a tester who tried nine servers from Debian as a new user would.

**How it showed.** Three attacks killed workers of a server that was no detector. There was no event, and no gap.

**The fix.** [A crash on any host is a warning](../decisions/crashes-as-warnings.md).

**Test.** `testing/known-bugs/run contain-14`.
