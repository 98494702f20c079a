# The agent replaces an override that is a link

Ids: tools-401. Fixed.

**Found by** a review of the fixes to overrides.

**How it showed.** `keys/override.toml` was a symbolic link to a file that named an entry. After that file was emptied and the agent restarted, the host still passed the exploit.

**Cause.** The agent notes each entry's bug in the file, by renaming a new file over it. That replaced the link by a copy.

**Fix.** The agent leaves a link alone, as 0.2.0 did. It does not write through it either, since the target belongs to someone else.

**Cost.** The entries of a linked file go by their numbers, and not by their bugs.

**Test.** [`override_is_a_link.py`](../../testing/known-bugs/cases/upgrades/override_is_a_link.py).
