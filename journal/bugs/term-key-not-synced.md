# A member could take its seat with a term key that was never synced

Ids: ledger-7. Fixed.

**How it showed.** A nominee was killed between writing its key and syncing it. After a restart it took its seat, and strace showed no sync of the key.

**Cause.** A start took any key that it could read.

**Fix.** A start writes the key of any coming term again, in place, and syncs it and its folder. Syncing alone would not do, since a failed sync leaves pages that are never written.
If that fails the agent keeps the key, because the log may already name it, and [accepts no seat with it](term-key-save-fails.md) until a later try succeeds.

**Test.** `testing/known-bugs/cases/disks/term_key_never_synced.py`.

**Cost.** Two syncs at the start of a host that has such a key.
