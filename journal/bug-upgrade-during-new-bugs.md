# `cordon upgrade` gave up during a run of new bugs

Ids: outside-11. Partly fixed.

**How it showed.** At four new bugs a second, 4 and 7 of 10 upgrades failed in two runs. With none, no upgrade of 24 failed.

**Cause.** A new signature voids an activation. The command tried five times, and each try fetched and replayed all the evidence again, which gave the next bug more time to come.

**Fix.** It tries for ten minutes, and each further try replays only what is new or was in doubt.

**Test.** [`upgrade_during_new_bugs.py`](../testing/known-bugs/cases/upgrade_during_new_bugs.py). On a busy machine its twenty upgrades took 2.5 to 21 s each.

**Cost.** An upgrade that cannot succeed takes ten minutes to say so.

**Still open.** It needs about a second with no new bug, so a much faster stream can hold it off. Members would have to carry the last signatures over themselves to end that, which was not tried.
[`upgrade_held_off.py`](../testing/known-bugs/cases/upgrade_held_off.py) shows this with forty bugs a second, and is expected to fail.
