# `cordon upgrade` gave up during a run of new bugs

Ids: outside-11. Fixed.

Builds now [share their signatures](../decisions/several-builds.md), and there is no activation. The rest of this file describes the time before that.

**How it showed.** At four new bugs a second, 4 and 7 of 10 upgrades failed in two runs. With none, no upgrade of 24 failed.

**Cause.** A new signature voids an activation. The command tried five times, and each try fetched and replayed all the evidence again, which gave the next bug more time to come.

**Fix.** It tries for ten minutes, and each further try replays only what is new or was in doubt.

**Test.** [`upgrade_during_new_bugs.py`](../../testing/known-bugs/cases/upgrades/upgrade_during_new_bugs.py). On a busy machine its twenty upgrades took 2.5 to 21 s each.

**Cost.** An upgrade that cannot succeed takes ten minutes to say so.

**Still open.** It needs about a second with no new bug, so a much faster stream can hold it off. If commands need several operators, the pause must last from the draft of the activation to its last approval.
[`upgrade_held_off.py`](../../testing/known-bugs/cases/upgrades/upgrade_held_off.py) shows this with forty bugs a second, and is expected to fail.

**What was tried.** The activation was allowed to ignore signatures that were ordered after its plan. In one run of that case the upgrade then took 1.3 s and not 35 s, but 14 of the 1,001 bugs were no longer blocked, against none.
A signature that lapses is worse than an upgrade that waits, so this was undone. Carrying those over after the activation would still leave them open meanwhile.

**The fix to try.** Guards could keep checking against the old build too, until a later command says that the last of its signatures have been carried over. That doubles their replays for that time, and was not built.
