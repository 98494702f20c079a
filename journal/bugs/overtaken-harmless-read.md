# An upgrade turned a harmless read into a signature

Ids: agent-3. Fixed.

**How it showed.** A guard reported a request that had a real fault and a harmless over-read, and an upgrade came before the log had that fault. Every host then blocked a legitimate request.

**Cause.** The host replayed the input on the new build, and submitted every bug that it tripped there.

**Fix.** It first replays the input on the old build. If the bug that was reported is one that a guard may report, it submits only such bugs on the new build. An operator's upgrade and an import likewise sign a read only in place of a read that had a signature.

**Test.** `testing/known-bugs/cases/upgrades/overtaken_harmless_read.py` and `a_read_is_carried_to_a_new_build_only_if_a_read_is_known_to_have_been_reported`.

**Cost.** A host may have to load a retired module again, whose compiled code then stays in its cache. If that module is gone from its disk, the host cannot tell what another host reported. It then submits no such read, and logs a warning. Submitting it would let one such host block legitimate requests everywhere. The detector's own host [does not need the module](overtaken-read-dropped.md).

**A bug in the first fix.** An input is replayed once for each of its signatures. If a second upgrade came between two of those replays, names from both builds were submitted on the last, and one bug was lost.
Each result now names its build. The test is `a_second_upgrade_between_two_replays_of_an_input_loses_none_of_its_bugs`.
