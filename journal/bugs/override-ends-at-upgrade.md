# An upgrade silently ended `cordon override --entry`

Ids: agent-11, operator-24, agent-22. Fixed.

**How it showed.** After an upgrade the host blocked the request under a new entry, while its status still showed the override of the old one.

**Cause.** The override is a log index, and the new build's signature has another. Nothing in the log linked the two.

**Fix.** An activation names the entry that each carried signature comes from, as the upgrade's replays found it. The state keeps these links, and the guard follows them back.
An operator who approves the activation finds them again, and refuses any others.

Matching the override to the same bug name on earlier builds was tried first, and undone. Names come from the numbers of sites, which shift when the source changes, so it could switch off another signature.

**Test.** [`override_ends_at_upgrade.py`](../../testing/known-bugs/cases/upgrades/override_ends_at_upgrade.py), and the last check of `activation_from_the_future.py`.

**Cost.** The format of `Activate` and of the state changes. Each upgrade adds a few bytes to both for each signature that it carries.

**More than 7,900 signatures (agent-22).** A command must fit a page, so overrides of any further signatures still ended. The upgrade now sends those links ahead, in commands of their own.
They have no effect until the activation, whose approver checks the whole list. This costs a new kind of command, and one more approval for each 7,900 signatures.
[`override_beyond_the_links.py`](../../testing/known-bugs/cases/upgrades/override_beyond_the_links.py) and `successors_that_were_sent_ahead_count_only_once_the_build_is_active` test it.
