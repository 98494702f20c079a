# An import misses a build that is enrolled while it runs

Ids: tools-427. Fixed.

**Found by** an independent test of the operator's tools, in which two operators gave commands at one moment. It showed in 4 of 23 such imports.

**How it shows.** One operator began an import. Another's upgrade, which renamed the bugs, was saved before the import's first command. Both exited with 0. The new build's server served the exploit, and the revoked bug could be signed. `cordon status` counted the signature as in force and the server as armed, and showed no gap for it. The window is as long as the export takes to read, so a pipe from a program that asks for a passphrase widens it.

**Cause.** `import` lists the enrolled builds once, from the log that it read before it opened the export. The upgrade found nothing to carry.

**Fix.** Before it gives a service's receipts, the import reads the current log, and goes over the service's builds again if there is a new one. An upgrade that is saved later finds all of the import in the log, and carries it. If one of the export's services was first enrolled meanwhile, the import exits with 1, and asks to be run again.

**Cost.** One more reading of the log's end for each service, and one for the whole import. An import fails if 2f+1 members no longer answer at that point.

**Test.** [`upgraded_during_an_import.py`](../../testing/known-bugs/cases/upgrades/upgraded_during_an_import.py).
