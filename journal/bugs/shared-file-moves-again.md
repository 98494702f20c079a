# Each deploy sent the whole build again

Ids: stress-642. Fixed.

A build's files were compressed as one stream, so two builds with the same large file had no bytes in common. Every host fetched all of each deploy.

**Fix.** Each large file is compressed by itself, and a host copies those that it has. If its copy is damaged, it fetches them after all. [Moving builds](../decisions/moving-builds.md) has the design.

Test: `testing/known-bugs/cases/upgrades/shared_file_moves_again.py`.
