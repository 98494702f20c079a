# A name of two letters hides a bug behind a missing file

Ids: verdict-132. Open.

**Found by** an independent attack on the last fixes to replays.

**How it showed.** A server overflowed a buffer if `/var/mail/NAME.box` was missing. The bug was signed with the name `ada`, yet the guard did not block the same attack with `al`. Release 0.2.0 blocked both.

**Cause.** A regression from [the fix for shards](key-that-picks-a-shard.md). No word of under three letters is sought in the input, so the path does not count as [the client's choice](client-chosen-path-hides-a-bug.md).

**Left to try.** Lengthen a short word in the input, and count the path as the client's if it grows by the same letters.

**Test.** The case `short_name_hides_a_bug.py`, an expected failure.
