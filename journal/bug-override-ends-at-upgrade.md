# An upgrade silently ended `cordon override --entry`

Ids: agent-11, operator-24. Fixed. Ids: agent-22. Open.

**How it showed.** After an upgrade the host blocked the request under a new entry, while its status still showed the override of the old one.

**Cause.** The override is a log index, and the new build's signature has another. Nothing in the log linked the two.

**Fix.** An activation names the entry that each carried signature comes from, as the upgrade's replays found it. The state keeps these links, and the guard follows them back.
An operator who approves the activation finds them again, and refuses any others.

Matching the override to the same bug name on earlier builds was tried first, and undone. Names come from the numbers of sites, which shift when the source changes, so it could switch off another signature.

**Test.** [`override_ends_at_upgrade.py`](../testing/known-bugs/cases/override_ends_at_upgrade.py), and the last check of `activation_from_the_future.py`.

**Cost.** The format of `Activate` and of the state changes. Each upgrade adds a few bytes to both for each signature that it carries.

**What stays open (agent-22).** A command must fit a page, so an upgrade links at most 7,900 signatures. Overrides of any others still end. The command warns of that, and the host then blocks as the others do.
A fix would spread the links over several commands, and has not been tried. [`override_beyond_the_links.py`](../testing/known-bugs/cases/override_beyond_the_links.py) is expected to fail.
