# A name of two letters hides a bug behind a missing file

Ids: verdict-132. Fixed.

**Found by** an independent attack on the last fixes to replays.

**How it showed.** A server overflowed a buffer if `/var/mail/NAME.box` was missing. The bug was signed with the name `ada`, yet the guard did not block the same attack with `al`. Release 0.2.0 blocked both.

**Cause.** A regression from [the fix for shards](key-that-picks-a-shard.md). No word of under three letters is sought in the input, so the path does not count as [the client's choice](client-chosen-path-hides-a-bug.md).

**Fix.** Any part of the path is replaced in the input by a made-up name, which may be longer. The fault counts if it then comes on [the full machine](../decisions/full-machine.md).

**Test.** The case `short_name_hides_a_bug.py`.
