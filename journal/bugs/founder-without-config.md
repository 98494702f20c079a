# A founder that had lost its `agent.toml` waited half an hour for `cordon init`

Ids: operator-49. Fixed.

**How it showed.** A founder with no `agent.toml` ran its founding command again. It printed nothing until its timeout, which is 30 minutes by default, and then said that `cordon init` did not answer.
It made no difference whether its record had changed. `interrupted_move_of_founder.py` met this whenever it was slow enough for `cordon init` to have ended.

**Cause.** Without that file, the command began again by asking `cordon init`. No host answers a request that has the founding token.

**Fix.** A founder that has the fleet's roster writes the file from that. It is then checked like any founder that runs the command again, so it is told at once if it has moved or been removed.

**Test.** `testing/known-bugs/cases/joins/founder_without_config.py`.

**Cost.** None. A founder that has lost its roster too still waits, as one must that is started before `cordon init`.
