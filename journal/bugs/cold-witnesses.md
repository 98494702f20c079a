# Witnesses started their sandboxes only after the search

Ids: stress-641. Fixed.

**Who found it.** A review of where an outbreak's time goes.

**How it showed.** A witness that was not warm added the server's whole start-up to an outbreak, after it had idled through the detector's search.

**Fix.** [The detector tells its witnesses as it begins](../decisions/holding-builds.md#starting-sandboxes-during-the-search).

**Test.** `witnesses_start_during_the_search.py`.
