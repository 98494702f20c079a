# An upgrade drops a signature if the new build needs the padding that was trimmed

Ids: outside-22. Open.

**How it shows.** An exploit of 300 KB was blocked. The next build had the same bug, but only for requests of over 100 KB. The upgrade called the bug fixed, and the exploit got a plain `allow` until a detector reported it again.

**Cause.** [Trimming](bug-padded-exploit-is-late.md) brought this in. The evidence is the trimmed input, and no host keeps the whole one.

**Tried.** Keeping each fault's extent mends [the likeliest case](bug-trimming-shortens-an-overflow.md). No rule for cuts can mend the rest, since a later build may depend on any byte.
Trimming stays, because without it any attacker can make an outbreak late, while this needs a particular change to the program.

**The fix to try.** Confirm with the trimmed input, and send the whole one to the evidence replicas afterwards.

**Test.** [`trimmed_padding_at_upgrade.py`](../testing/known-bugs/cases/trimmed_padding_at_upgrade.py). Run `testing/known-bugs/run outside-22`.
