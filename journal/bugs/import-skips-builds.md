# An import skipped older builds, and some services

Ids: tools-1, tools-31. Fixed.

An independent test of the operator's tools found it. A fleet that was restored during a roll-out said that every entry was carried over, while the older build's servers passed the exploit. A service that was retired at the time of the export, or was named `fresh`, was skipped without a word.

**Cause.** `import` completed only the newest build of each service that the export still had enrolled.

**Fix.** It completes every enrolled build of every service that the export has ever had, and prints a report for each. An entry that trips nothing on any of them makes it fail. The replays take as many times longer as there are builds.

**Test.** `testing/known-bugs/cases/upgrades/decisions_against_a_model.py` gives seeded random commands, with an import onto several builds. `testing/known-bugs/cases/upgrades/import_of_a_retired_service.py` has the skipped services.
