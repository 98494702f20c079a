# An unreproduced bug had two names, and `explain` took neither

Ids: tools-481. Fixed.

**Found by** a trial with nine of Debian's servers.

**Cause.** The agent counted such a fault by its site alone, so that a server could not invent any number of names. Its log used the whole name. `explain` looked only at signatures.

**Fix.** The count has the whole name too, which is the one that stopped attacks have. Once a host counts 4,096 bugs, both fall back to the site. The gap in `cordon status` gives the name. For a name with no signature, `explain` asks the hosts for their counts, and finds the place in the builds' tables of sites. That also covers a detection that is not confirmed. A name of twelve decimal digits is no longer taken for an entry's index.

**Limit.** A restart of the agent clears its counts, as it clears the gap. Its log still has the line.

**Test.** `testing/known-bugs/run tools-481`.
