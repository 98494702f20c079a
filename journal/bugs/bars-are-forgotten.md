# A retirement forgot a bar, and an upgrade undid its `allow`

Ids: tools-4, tools-5, tools-18. Fixed.

An independent test of the operator's tools found it. An imported revocation vanished at `retire` and `enrol`. A bar that had been allowed came back at the next upgrade that renamed its bug. And a bar on a build that no host still had stopped every upgrade.

**Cause.** Bars were read from the present state, which forgets one that is allowed or retired. Following one also always loaded its build.

**Fix.** They are read from the log's entries, with the standing that they last had. A bar's build is loaded only if some evidence might lead to it, and its loss leaves the bar to be followed by its site.

**Test.** `testing/known-bugs/cases/upgrades/decisions_against_a_model.py`, and `testing/known-bugs/cases/upgrades/bar_outlives_its_build.py`.
